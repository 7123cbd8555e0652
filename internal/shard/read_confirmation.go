package shard

import (
	"time"

	"github.com/primakv/primakv/internal/heaplimit"
	"github.com/primakv/primakv/internal/loadcontrol"
)

// A leader that was restored with its memory still has its lease, but has forgotten the commits and reads since the snapshot.
// Neither its state nor the request shows that, so each read waits for a confirmation of the leadership that began after
// its arrival. See journal/leader-rollback.md.

// readPollInterval separates the attempts to serve the requests in awaitsReadCapacity.
const readPollInterval = time.Millisecond

// waitForConfirmation parks r without a timeout, because a leader that gets no confirmation steps down.
func (l *leader) waitForConfirmation(r request) {
	if waiters := &l.waiters[awaitsConfirmation]; len(*waiters)+len(l.waiters[awaitsReadCapacity]) >= maxWaiterCount {
		l.refuseAsOverloaded(r, "reads that wait for a quorum")
	} else if l.chargeWaiter(&r, unconfirmedReads, largeUnconfirmedReads) {
		l.insertWaiter(waiters, len(*waiters), r)
		l.config.Replica.ConfirmLeadership(l.confirmOldestRead)
	}
}

// confirmOldestRead relies on confirmations ending in the order of their starts.
func (l *leader) confirmOldestRead() {
	waiters := &l.waiters[awaitsConfirmation]
	r := (*waiters)[0]
	(*waiters)[0], *waiters = request{}, (*waiters)[1:]
	r.isConfirmed = true
	l.resumeConfirmedRead(r)
}

// resumeConfirmedRead repeats the checks of the loop's queue, since one confirmation releases many reads with large responses at once.
func (l *leader) resumeConfirmedRead(r request) {
	if !loadcontrol.IsNewWork(r.Request) || !loadcontrol.IsFull(r.Responder) && l.CanServe(r.Request) {
		l.waiterCount--
		l.refundWaiter(&r)
		l.dispatch(r)
		return
	}
	waiters := &l.waiters[awaitsReadCapacity]
	if *waiters = append(*waiters, r); len(*waiters) == 1 {
		l.config.Loop.After(readPollInterval, l.pollConfirmedReads)
	}
}

// pollConfirmedReads returns expired reads to their senders before those of a stalled connection take the room of all others.
// It keeps them while there is room, because a repeated read waits behind the later ones of its connection, and can starve.
func (l *leader) pollConfirmedReads() {
	if !l.isCurrent() {
		return
	}
	if l.isReadLimitHalfUsed() {
		l.expireWaiters(&l.waiters[awaitsReadCapacity])
	}
	confirmed := l.waiters[awaitsReadCapacity]
	l.waiters[awaitsReadCapacity] = nil
	for _, r := range confirmed {
		l.resumeConfirmedRead(r)
	}
}

// isReadLimitHalfUsed reports whether the waiting reads exceed half of one of the limits of waitForConfirmation.
func (l *leader) isReadLimitHalfUsed() bool {
	budget := &l.config.Budgets.waiters
	return len(l.waiters[awaitsReadCapacity]) > maxWaiterCount/2 ||
		budget.usages[unconfirmedReads].Load() > budget.limits[unconfirmedReads]/2 ||
		budget.usages[largeUnconfirmedReads].Load() > heaplimit.ScaleLimit(budget.limits[largeUnconfirmedReads])/2
}
