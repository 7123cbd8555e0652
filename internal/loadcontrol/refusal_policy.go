package loadcontrol

import (
	"math"
	"sync/atomic"
	"time"
)

// A queue refuses a transaction that cannot start in time: once it has waited too long, or at once if
// the waiters ahead of it need that long. An overload that the timeouts can absorb so fails nothing.
//
// In a lasting overload, a full queue completes no more than a short one, but holds its callers' workers.
// A priority is therefore shed, which shortens its waits, once it has refused as much work as a full
// queue holds. Giving up that backlog then at most doubles the refusals. See journal/predicted-waits.md.

const (
	// sufficientRunTime is enough time for a transaction to finish, however long it has waited.
	sufficientRunTime = time.Second
	// sheddingDivisor is the ratio of a caller's timeout to its longest wait while its priority is shed.
	sheddingDivisor = 32

	// An interval lasts for minRateInterval and minRateStartCount starts, or else for maxRateInterval.
	minRateInterval   = 250 * time.Millisecond
	minRateStartCount = 16
	maxRateInterval   = time.Second
	// rateDecayTime is the time constant with which the predicted rate follows a lower one.
	rateDecayTime = 4 * time.Second

	// An interval counts as overloaded from minRefusalRatio refusals per start, and as at most
	// maxRefusalRatio, because its few starts may be those at the end of an outage.
	minRefusalRatio = 1.0 / 16
	maxRefusalRatio = 3
	// overloadEndDelay without an overloaded interval ends an overload.
	overloadEndDelay = time.Second
)

// refusalPolicy decides how long the transactions of one queue may wait. Its predictions are optimistic,
// because a wrong refusal fails a call, whereas a wrong admission only delays a failure: they follow a
// higher rate at once and a lower one slowly, and start over after an outage.
type refusalPolicy struct {
	updatedAt     time.Duration
	intervalStart time.Duration
	startCount    int           // Of waiters, since intervalStart.
	hasProgressed bool          // A request has been answered since intervalStart.
	rate          float64       // The predicted starts per second.
	backlogStart  time.Duration // Since then, the queue has had waiters and no outage.

	// These are time.Durations.
	backlogDuration, timePerStart atomic.Int64

	overloads [priorityCount]overload // By rank.
}

// overload measures the refusals of one priority.
type overload struct {
	refusalCount atomic.Int64 // In the current interval.
	// refusedWork is a time.Duration: how long the refused transactions would have needed to start.
	refusedWork atomic.Int64
	endsAt      time.Duration
}

// beginBacklog precedes the first waiter of an empty queue, which has had no update while it was empty.
func (p *refusalPolicy) beginBacklog(now time.Duration) {
	if now-p.updatedAt >= overloadEndDelay {
		for rank := range p.overloads {
			p.overloads[rank].refusalCount.Store(0)
			p.overloads[rank].refusedWork.Store(0)
		}
	}
	p.restartBacklog(now)
}

func (p *refusalPolicy) restartBacklog(now time.Duration) {
	p.backlogStart = now
	p.backlogDuration.Store(0)
}

// update ends the interval if it is complete.
func (p *refusalPolicy) update(now time.Duration) {
	p.updatedAt = now
	elapsed := now - p.intervalStart
	if elapsed < minRateInterval || elapsed < maxRateInterval && p.startCount < minRateStartCount {
		return
	}
	hasRate := p.hasProgressed && p.startCount > 0 && elapsed < 2*maxRateInterval
	if hasRate {
		p.measureRate(elapsed, now)
	} else { // The queue has had an outage, a stall of its process, or no waiters.
		p.rate = 0
		p.restartBacklog(now)
	}
	for rank := range p.overloads {
		o := &p.overloads[rank]
		switch ratio := float64(o.refusalCount.Swap(0)) / float64(max(p.startCount, 1)); {
		case ratio >= minRefusalRatio:
			// Without a rate, the refusals are no evidence of an overload, but do not end one either.
			o.endsAt = now + overloadEndDelay
			if hasRate {
				o.refusedWork.Add(int64(min(ratio, maxRefusalRatio) * float64(elapsed)))
			}
		case now >= o.endsAt:
			o.refusedWork.Store(0)
		}
	}
	p.intervalStart, p.startCount, p.hasProgressed = now, 0, false
}

func (p *refusalPolicy) measureRate(elapsed, now time.Duration) {
	retained := math.Exp(-elapsed.Seconds() / rateDecayTime.Seconds())
	latestRate := float64(p.startCount) / elapsed.Seconds()
	p.rate = max(latestRate, retained*p.rate+(1-retained)*latestRate)
	p.timePerStart.Store(int64(float64(time.Second) / p.rate))
	p.backlogDuration.Store(int64(now - p.backlogStart))
}

// The remaining methods may be called from any goroutine.

func (p *refusalPolicy) recordRefusal(priority Priority) {
	p.overloads[priority.getRank()].refusalCount.Add(1)
}

// getMaxWait returns the longest wait of a transaction that has timeout left.
func (p *refusalPolicy) getMaxWait(priority Priority, timeout time.Duration) (maxWait time.Duration, isShed bool) {
	maxWait = timeout - min(timeout/2, sufficientRunTime)
	if time.Duration(p.overloads[priority.getRank()].refusedWork.Load()) >= maxWait {
		return timeout / sheddingDivisor, true
	}
	return maxWait, false
}

// isTooLate reports whether a transaction behind aheadCount others should fail without waiting. A backlog
// that is younger than half of timeout predicts nothing, since its cause may pass.
func (p *refusalPolicy) isTooLate(priority Priority, timeout time.Duration, aheadCount int64) bool {
	if timeout == 0 {
		return false
	}
	predictedWait := time.Duration(aheadCount * p.timePerStart.Load())
	maxWait, isShed := p.getMaxWait(priority, timeout)
	if isShed {
		return predictedWait > maxWait/2 // Few of the others then reach maxWait, where a refusal costs more.
	}
	return predictedWait > maxWait && time.Duration(p.backlogDuration.Load()) >= timeout/2
}
