package client

import (
	"time"

	"github.com/primakv/primakv/internal/router"
)

// See journal/overload.md for the measurements behind these values.
const (
	// blockedGrowthIntervals is the number of intervals in which a limit grows by its minimum although
	// no transaction ends.
	blockedGrowthIntervals = 16
	// maxFastGrowthFactor is the multiple of the minimum above which a limit grows only at that rate.
	// Many clients that drain their queues at once would otherwise overload a shard that has just recovered.
	maxFastGrowthFactor = 12

	// The time constants, in intervals, of the average rate and of the decay of its peak.
	averageRateIntervals = 4
	peakRateIntervals    = 64
	// minPredictedRate, per second, keeps a burst from being refused for lack of samples.
	minPredictedRate = 10_000
)

// limitPolicy configures a limitController.
type limitPolicy struct {
	minLimit int
	// slowFactor is the multiple of router.GetSlowLatency above which a sample is slow.
	slowFactor time.Duration
}

var (
	// clientPolicy's minimum fills the batches of one client. A lower limit costs throughput.
	clientPolicy = limitPolicy{minLimit: 1024, slowFactor: 1}
	// shardPolicy's minimum is small because all clients of a congested shard add up. Its factor lets
	// the queued transactions keep the shard congested, or new ones would take all of its capacity.
	shardPolicy = limitPolicy{minLimit: 16, slowFactor: 3}
)

// latencySample describes a successful attempt or a timeout. It leaves out the time in the caller's
// own code.
type latencySample struct {
	roundTrip  time.Duration // The wait for the start timestamp.
	longest    time.Duration // The longest of that, the reads and the commit.
	isTimedOut bool          // The transaction reached its deadline instead. The other fields are 0.
}

// limitController chooses the number of transactions that an admission lets run.
//
// The limit falls by one for every two slow transactions while they are the majority. Otherwise it
// rises ahead of demand, by at most one for every two fast ones, so that a stall cannot open it to the
// whole backlog. It also rises slowly without any, so that transactions that are blocked by their own
// code stop no others.
type limitController struct {
	limitPolicy
	limit int

	lowestRoundTrip      time.Duration
	fastCount, slowCount int // In the current interval.
	// Samples per second, including timeouts. peakRate decays slowly, so that a failover is not taken
	// for an overload.
	averageRate, peakRate float64
}

func newLimitController(policy limitPolicy) limitController {
	return limitController{limitPolicy: policy, limit: policy.minLimit}
}

// isNeeded reports whether activeCount is high enough for adjust to be called at intervals.
func (l *limitController) isNeeded(activeCount int) bool { return activeCount >= l.minLimit/2 }

func (l *limitController) recordSample(sample latencySample) {
	if sample.isTimedOut {
		l.slowCount++
	}
	if sample.roundTrip == 0 {
		return
	}
	if l.lowestRoundTrip == 0 || sample.roundTrip < l.lowestRoundTrip {
		l.lowestRoundTrip = sample.roundTrip
	}
	if sample.longest > l.slowFactor*router.GetSlowLatency(l.lowestRoundTrip) {
		l.slowCount++
	} else {
		l.fastCount++
	}
}

func (l *limitController) countSamples() int { return l.fastCount + l.slowCount }

func (l *limitController) discardSamples() { l.fastCount, l.slowCount = 0, 0 }

// adjust ends an interval that lasted for elapsed.
func (l *limitController) adjust(activeCount int, elapsed time.Duration) {
	switch {
	case !l.isNeeded(activeCount):
		l.limit = l.minLimit
	case l.slowCount > l.fastCount:
		inUse := min(l.limit, activeCount)
		l.limit = max(inUse-max(inUse/8, l.slowCount/2), l.minLimit)
	case activeCount > l.limit/2:
		l.limit += l.minLimit / blockedGrowthIntervals
		if l.limit < maxFastGrowthFactor*l.minLimit {
			l.limit += min(l.limit/4, l.fastCount/2)
		}
	}
	l.averageRate += (float64(l.countSamples())/elapsed.Seconds() - l.averageRate) / averageRateIntervals
	l.peakRate = max(l.peakRate-l.peakRate/peakRateIntervals, l.averageRate)
	l.discardSamples()
}

// predictWait returns the time in which waiterCount transactions will be admitted.
func (l *limitController) predictWait(waiterCount int) time.Duration {
	return time.Duration(float64(waiterCount) / max(l.peakRate, minPredictedRate) * float64(time.Second))
}
