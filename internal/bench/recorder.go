package bench

import (
	"sync"
	"time"
)

const (
	// intervalDuration is the resolution of Result.Series. Intervals start at its multiples in Unix
	// time, so those of different generators coincide.
	intervalDuration = 500 * time.Millisecond
	// laneCount is the number of independently locked parts of any state that all workers share.
	laneCount = 16
)

// operation is a row of Result.Mix.
type operation uint8

const (
	operationEnqueue operation = iota
	operationClaim
	operationHeartbeat
	operationComplete
	operationRetry
	operationRequeue
	operationExpire
	operationDelete
	operationLoad
	// The remaining operations are not acknowledged writes.
	operationEmptyPoll
	operationEmptyScan
	operationLeaseLost
	operationAbandoned
	operationFailed
	operationCount
)

var operationNames = [operationCount]string{
	"enqueue", "claim", "heartbeat", "complete", "retry", "requeue_stalled", "expire", "delete", "load",
	"empty_poll", "empty_scan", "lease_lost", "abandoned", "failed",
}

func (o operation) isAcknowledgedWrite() bool { return o < operationEmptyPoll }

// hasLatency reports whether the operation consumes a scheduled start and yields a latency sample.
func (o operation) hasLatency() bool { return o.isAcknowledgedWrite() || o == operationFailed }

// sample describes one ended transaction.
type sample struct {
	operation       operation
	attemptCount    int
	isBusiestTenant bool
}

// recorder accumulates samples. Counts cover those that end in [start, end). Latencies also cover
// those that end later, so that a starved transaction is not omitted.
type recorder struct {
	start, end time.Time
	onLatency  func(latency time.Duration, isFailed bool) // May be nil.
	lanes      [laneCount]recorderLane
}

type recorderLane struct {
	mutex        sync.Mutex
	interval     intervalCounts
	latencies    latencyHistograms
	mix          [operationCount]int64
	attemptCount int64
}

func newRecorder(start, end time.Time) *recorder {
	r := &recorder{start: start, end: end}
	for index := range r.lanes {
		r.lanes[index].interval.latencies = newHistogram()
		r.lanes[index].latencies = newLatencyHistograms()
	}
	return r
}

func (r *recorder) record(laneIndex int, s sample, scheduled, ended time.Time) {
	lane := &r.lanes[laneIndex%laneCount]
	lane.mutex.Lock()
	defer lane.mutex.Unlock()
	isAfterWarmup := !ended.Before(r.start)
	if isAfterWarmup && ended.Before(r.end) {
		lane.mix[s.operation]++
		if s.operation.isAcknowledgedWrite() {
			lane.attemptCount += int64(s.attemptCount)
		}
	}
	if !s.operation.hasLatency() {
		return
	}
	latency := ended.Sub(scheduled)
	if r.onLatency != nil {
		r.onLatency(latency, s.operation == operationFailed)
	}
	recordLatency(lane.interval.latencies, latency)
	if s.operation == operationFailed {
		lane.interval.failed++
	} else {
		lane.interval.acknowledged++
	}
	if isAfterWarmup && s.isBusiestTenant {
		recordLatency(lane.latencies.busiestTenant, latency)
	} else if isAfterWarmup {
		recordLatency(lane.latencies.otherTenants, latency)
	}
}

// closeInterval returns the samples since its previous call.
func (r *recorder) closeInterval(start time.Time) Interval {
	total := intervalCounts{latencies: newHistogram()}
	for index := range r.lanes {
		lane := &r.lanes[index]
		lane.mutex.Lock()
		total.latencies.Merge(lane.interval.latencies)
		total.acknowledged += lane.interval.acknowledged
		total.failed += lane.interval.failed
		lane.interval.latencies.Reset()
		lane.interval.acknowledged, lane.interval.failed = 0, 0
		lane.mutex.Unlock()
	}
	return total.summarize(convertToUnixSeconds(start))
}

// fillResult adds the totals to result, whose Series is complete. No worker may be running.
func (r *recorder) fillResult(result *Result) {
	result.Mix = map[string]int64{}
	latencies := newLatencyHistograms()
	for index := range r.lanes {
		lane := &r.lanes[index]
		latencies.busiestTenant.Merge(lane.latencies.busiestTenant)
		latencies.otherTenants.Merge(lane.latencies.otherTenants)
		result.Attempts += lane.attemptCount
		for kind, count := range lane.mix {
			if count > 0 {
				result.Mix[operationNames[kind]] += count
			}
			if operation(kind).isAcknowledgedWrite() {
				result.Acknowledged += count
			}
		}
	}
	for _, interval := range result.Series {
		result.Failed += interval.Failed
	}
	result.summarize(latencies)
}

func convertToUnixSeconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1e3 }
