package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
)

// A read, a scan or a commit that needs a shard with a full loadcontrol.Window waits there before it
// sends anything, so it holds no lock meanwhile. A transaction waits at most once: its snapshot would
// otherwise age at each step, until it could only conflict.

// bottleneck is the fullest of the windows that one step of a transaction needs.
type bottleneck struct {
	shard  keyspace.GroupID
	window *loadcontrol.Window // Nil if all of them are open.
}

// updateBottleneck includes the window of shard in b.
func (t *Txn) updateBottleneck(b *bottleneck, shard keyspace.GroupID) {
	if t.hasWaited || t.hasReservation {
		return
	}
	c := t.coordinator
	t.considerWindow(b, shard, c.router.GetWindow(shard))
	// The commits that await one leaderless shard must not stop the others, so only an overload counts.
	if c.isDelegating && c.delegationWindow.IsReduced() {
		t.considerWindow(b, shard, c.delegationWindow)
	}
}

func (t *Txn) considerWindow(b *bottleneck, shard keyspace.GroupID, window *loadcontrol.Window) {
	switch {
	case !window.IsOpen() && (b.window == nil || window.GetUsage() > b.window.GetUsage()):
		*b, t.window = bottleneck{shard, window}, window
	case b.window == nil:
		t.window = window
	}
}

// reserveWindow counts the first request of t while t waits for its timestamp. Without that, a window
// with room for one request would release all of its waiters, whose snapshots would then age at the leader.
func (t *Txn) reserveWindow() *loadcontrol.Window {
	if t.hasReservation = t.window != nil; t.hasReservation {
		t.window.AddRequest()
	}
	return t.window
}

// endReservation undoes the call of reserveWindow that returned window.
func (t *Txn) endReservation(window *loadcontrol.Window) {
	if t.hasReservation = false; window != nil {
		window.RemoveRequest()
	}
}

// waitForCapacity calls send once b.window, which is not nil, has room. It calls fail instead if the
// transaction is refused or has ended.
func (t *Txn) waitForCapacity(b bottleneck, send func(), fail func(error)) {
	t.coordinator.updateOverload()
	start := t.coordinator.loop.Now()
	b.window.Wait(t.options.Timeout, func(failure *wire.Error) {
		t.waitTime = t.coordinator.loop.Now() - start
		switch {
		case t.isReleased || t.coordinator.isClosed:
			fail(ErrClosed)
		case failure == loadcontrol.Refusal:
			fail(refusalError(b.shard))
		case failure != nil:
			fail(convertError(b.shard, failure))
		default:
			t.hasWaited = true
			send()
		}
	})
}

// IsOverloaded reports whether transactions were last seen waiting for most shards. A new one should then
// use Begin, which waits or fails before the caller has spent any time on it.
func (c *Coordinator) IsOverloaded() bool { return c.overload.isGeneral.Load() }

// overload lists the windows for which transactions wait although their shards respond.
type overload struct {
	bottlenecks []bottleneck
	updatedAt   time.Duration
	isGeneral   atomic.Bool // The bottlenecks affect nearly every transaction. Read on any goroutine.
}

// updateOverload does its work once per batch of the loop.
func (c *Coordinator) updateOverload() {
	o := &c.overload
	if o.updatedAt == c.loop.Now() {
		return
	}
	o.bottlenecks, o.updatedAt = o.bottlenecks[:0], c.loop.Now()
	for shard := keyspace.GroupID(1); int(shard) <= c.shardCount; shard++ {
		if window := c.router.GetWindow(shard); window.IsSaturated() {
			o.bottlenecks = append(o.bottlenecks, bottleneck{shard, window})
		} else if c.delegationWindow.IsSaturated() {
			o.bottlenecks = append(o.bottlenecks, bottleneck{shard, c.delegationWindow})
		}
	}
	if isGeneral := 2*len(o.bottlenecks) > c.shardCount; isGeneral != o.isGeneral.Load() {
		o.isGeneral.Store(isGeneral)
	}
}

// startWithCapacity is start for a new transaction, whose shards are unknown. In a general overload it
// waits for any saturated one first, so that its snapshot is fresh.
func (t *Txn) startWithCapacity(done func(error)) {
	c := t.coordinator
	var b bottleneck
	if c.updateOverload(); c.IsOverloaded() {
		chosen := c.overload.bottlenecks[c.loop.Rand().IntN(len(c.overload.bottlenecks))]
		t.considerWindow(&b, chosen.shard, chosen.window)
	}
	if b.window == nil {
		t.start(done)
		return
	}
	t.waitForCapacity(b, func() { t.start(done) }, func(err error) {
		t.state, t.failure = stateAborted, err
		done(err)
	})
}

// failWaitingTxns ends the waits of a closed coordinator.
func (c *Coordinator) failWaitingTxns() {
	c.delegationWindow.FailWaiters(loadcontrol.Refusal)
	for index := range keyspace.GroupID(c.shardCount) {
		c.router.GetWindow(index + 1).FailWaiters(loadcontrol.Refusal)
	}
}

// refusalError is the ErrOverloaded of a transaction that had no time left to wait for this shard.
type refusalError keyspace.GroupID

func (e refusalError) Error() string { return e.Unwrap().Error() }

func (e refusalError) Unwrap() error { return convertError(keyspace.GroupID(e), loadcontrol.Refusal) }
