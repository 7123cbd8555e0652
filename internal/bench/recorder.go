package bench

import (
	"cmp"
	"sync"
	"time"
)

const (
	// intervalDuration is the resolution of Result.Series. Intervals start at its multiples in Unix
	// time, so those of different generators coincide.
	intervalDuration = 500 * time.Millisecond
	// stripeCount is the number of independently locked parts of any state that all workers share.
	stripeCount = 16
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
	failure         FailureKind // Of operationFailed.
	startedAt       time.Time   // If it is not zero, the latency starts here instead of at the scheduled time.
}

// recorder accumulates samples. Counts cover those that end in [start, end). Latencies also cover
// those that end later, so that a starved transaction is not omitted.
type recorder struct {
	start, end time.Time
	onLatency  func(latency time.Duration, isFailed bool) // May be nil.
	stripes    [stripeCount]recorderStripe
}

type recorderStripe struct {
	mutex        sync.Mutex
	interval     intervalCounts
	latencies    latencyHistograms
	mix          [operationCount]int64
	attemptCount int64
}

func newRecorder(start, end time.Time) *recorder {
	r := &recorder{start: start, end: end}
	for index := range r.stripes {
		r.stripes[index].interval = newIntervalCounts()
		r.stripes[index].latencies = newLatencyHistograms()
	}
	return r
}

func (r *recorder) record(stripeIndex int, s sample, scheduled, ended time.Time) {
	stripe := &r.stripes[stripeIndex%stripeCount]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	isAfterWarmup := !ended.Before(r.start)
	if isAfterWarmup && ended.Before(r.end) {
		stripe.mix[s.operation]++
		if s.operation.isAcknowledgedWrite() {
			stripe.attemptCount += int64(s.attemptCount)
		}
	}
	if !s.operation.hasLatency() {
		return
	}
	latency := ended.Sub(cmp.Or(s.startedAt, scheduled))
	if r.onLatency != nil {
		r.onLatency(latency, s.operation == operationFailed)
	}
	recordLatency(stripe.interval.latencies, latency)
	if s.operation == operationFailed {
		stripe.interval.failures[s.failure]++
	} else {
		stripe.interval.acknowledged++
	}
	if isAfterWarmup && s.isBusiestTenant {
		recordLatency(stripe.latencies.busiestTenant, latency)
	} else if isAfterWarmup {
		recordLatency(stripe.latencies.otherTenants, latency)
	}
}

// closeInterval returns the samples since its previous call.
func (r *recorder) closeInterval(start time.Time) Interval {
	total := newIntervalCounts()
	for index := range r.stripes {
		stripe := &r.stripes[index]
		stripe.mutex.Lock()
		total.latencies.Merge(stripe.interval.latencies)
		total.acknowledged += stripe.interval.acknowledged
		for kind, count := range stripe.interval.failures {
			total.failures[kind] += count
		}
		stripe.interval.latencies.Reset()
		stripe.interval.acknowledged = 0
		clear(stripe.interval.failures)
		stripe.mutex.Unlock()
	}
	return total.summarize(convertToUnixSeconds(start))
}

// fillResult adds the totals to result, whose Series is complete. No worker may be running.
func (r *recorder) fillResult(result *Result) {
	result.Mix = map[string]int64{}
	latencies := newLatencyHistograms()
	for index := range r.stripes {
		stripe := &r.stripes[index]
		latencies.busiestTenant.Merge(stripe.latencies.busiestTenant)
		latencies.otherTenants.Merge(stripe.latencies.otherTenants)
		result.Attempts += stripe.attemptCount
		for kind, count := range stripe.mix {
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
		result.Failures = SumFailures(result.Failures, interval.Failures)
		result.Reruns = addCounts(result.Reruns, interval.Reruns)
	}
	result.summarize(latencies)
}

func convertToUnixSeconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1e3 }
