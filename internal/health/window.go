package health

import (
	"slices"
	"time"
)

const (
	// windowLength is the number of intervals that a window covers.
	windowLength = 20
	// toleratedIntervalCount is how many of them may be slow without effect, as in one garbage
	// collection or one retransmission timeout.
	toleratedIntervalCount = windowLength / 4
)

// window holds the longest delay that overlapped each of the latest intervals.
type window struct {
	interval time.Duration
	delays   [windowLength]time.Duration // The newest first.
	newest   int64                       // The number of the interval of delays[0], counted from time 0.
}

// summary describes the delays of a window.
type summary struct {
	sustained time.Duration // The longest apart from toleratedIntervalCount intervals.
	peak      time.Duration
}

func (s summary) merge(other summary) summary {
	return summary{max(s.sustained, other.sustained), max(s.peak, other.peak)}
}

func (w *window) advanceTo(now time.Duration) {
	if current := int64(now / w.interval); current > w.newest {
		shift := min(current-w.newest, windowLength)
		copy(w.delays[shift:], w.delays[:])
		clear(w.delays[:shift])
		w.newest = current
	}
}

// recordDelay records a wait from start until now.
func (w *window) recordDelay(start, now time.Duration) {
	w.advanceTo(now)
	for index := range min(w.newest-int64(start/w.interval)+1, windowLength) {
		w.delays[index] = max(w.delays[index], now-start)
	}
}

func (w *window) summarize(now time.Duration) summary {
	w.advanceTo(now)
	sorted := w.delays
	slices.Sort(sorted[:])
	return summary{sustained: sorted[windowLength-1-toleratedIntervalCount], peak: sorted[windowLength-1]}
}

// computeLowerMedian returns the highest value that more than half of values reach, or 0 if there are
// none. It sorts values.
func computeLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
