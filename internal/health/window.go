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
	// briefIntervalCount is the number of short intervals that one retransmission timeout overlaps.
	briefIntervalCount = 3
)

// timescale selects a window of a history.
type timescale int

const (
	shortTerm timescale = iota // Reveals a fault within about a second.
	longTerm                   // Reveals stalls that recur every few seconds.
	timescaleCount

	longTermIntervalFactor = 10
)

// history holds the delays of one source.
type history [timescaleCount]window

func newHistory(interval time.Duration) history {
	return history{shortTerm: {interval: interval}, longTerm: {interval: longTermIntervalFactor * interval}}
}

// recordDelay records a wait from start until now.
func (h *history) recordDelay(start, now time.Duration) {
	for scale := range h {
		h[scale].recordDelay(start, now)
	}
}

// window holds the longest delay that overlapped each of the latest intervals.
type window struct {
	interval time.Duration
	delays   [windowLength]time.Duration // The newest first.
	newest   int64                       // The number of the interval of delays[0], counted from time 0.
}

// summary describes the delays of a window.
type summary struct {
	sustained time.Duration // The longest apart from toleratedIntervalCount intervals.
	brief     time.Duration // The longest that briefIntervalCount intervals reach.
	peak      time.Duration
}

func (s summary) merge(other summary) summary {
	return summary{max(s.sustained, other.sustained), max(s.brief, other.brief), max(s.peak, other.peak)}
}

func (w *window) advanceTo(now time.Duration) {
	if current := int64(now / w.interval); current > w.newest {
		shift := min(current-w.newest, windowLength)
		copy(w.delays[shift:], w.delays[:])
		clear(w.delays[:shift])
		w.newest = current
	}
}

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
	return summary{sustained: sorted[windowLength-1-toleratedIntervalCount], brief: sorted[windowLength-briefIntervalCount], peak: sorted[windowLength-1]}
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
