package chaos

import (
	"math"
	"slices"
	"time"
)

// sample is an acknowledged writer, or any transaction that failed.
type sample struct {
	scheduled time.Duration
	latency   time.Duration // From scheduled, including retries.
	isFailed  bool
}

type samples []sample

// selectScheduled returns the samples that were scheduled in [start, end).
func (s samples) selectScheduled(start, end time.Duration) (selected samples) {
	for _, each := range s {
		if each.scheduled >= start && each.scheduled < end {
			selected = append(selected, each)
		}
	}
	return selected
}

func (s samples) countFailed() (count int) {
	for _, each := range s {
		if each.isFailed {
			count++
		}
	}
	return count
}

// computeGoodput returns the acknowledgements per second in [start, end).
func (s samples) computeGoodput(start, end time.Duration) float64 {
	count := 0
	for _, each := range s {
		if completed := each.scheduled + each.latency; !each.isFailed && completed >= start && completed < end {
			count++
		}
	}
	return float64(count) / max(end-start, 1).Seconds()
}

// computePercentile returns a latency in milliseconds, or 0 if there are no samples.
func (s samples) computePercentile(percentile float64) float64 {
	if len(s) == 0 {
		return 0
	}
	latencies := make([]time.Duration, len(s))
	for index, each := range s {
		latencies[index] = each.latency
	}
	slices.Sort(latencies)
	return convertToMilliseconds(latencies[int(math.Ceil(percentile/100*float64(len(s))))-1])
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
