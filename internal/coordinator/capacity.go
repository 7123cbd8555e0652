package coordinator

import (
	"math"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/wire"
)

// A step of a transaction is a read, a scan, a commit or the taking of a snapshot. Before it sends anything,
// and so without locks, a step may wait at a loadcontrol.Gate: the client's window if the transaction is
// new, and then the fullest window of its shards. A transaction waits for at most one shard, because
// its snapshot would otherwise age at each step until it could only conflict.

// txnLoad is a transaction's part in the load control. It belongs to the loop.
type txnLoad struct {
	mayStart  bool // It has passed the client's window, or another coordinator's.
	isCounted bool // By the client's window.
	hasWaited bool // For a shard.

	deadline  time.Duration // 0 until the first step, and without Options.Timeout.
	isInStep  bool
	stepStart time.Duration

	window         *loadcontrol.Window // One that the latest step needs, or nil.
	hasReservation bool                // See reserveWindow.

	readMemory ReadMemory // Nil without LimitReads.
}

// anyShard is the shard of a bottleneck that affects all of them.
const anyShard keyspace.GroupID = math.MaxUint32

// gate is the client's window or that of a shard.
type gate interface {
	GetUsage() float64
	Wait(timeout time.Duration, start func(*wire.Error))
}

// bottleneck is the gate at which a step must wait.
type bottleneck struct {
	shard keyspace.GroupID // anyShard for the client's window.
	gate  gate             // Nil if the step may proceed.
}

// enterClientWindow may be repeated. Unless the result has a gate, the window counts t until it is released.
// It neither counts nor measures a resumed transaction, whose repetitions bypass it: those for an unavailable
// shard would keep it closed for all others.
func (t *Txn) enterClientWindow() bottleneck {
	load, window := &t.load, t.coordinator.clientWindow
	if load.isCounted || t.isReleased {
		return bottleneck{}
	}
	if load.deadline == 0 && t.options.Timeout > 0 {
		load.deadline = t.coordinator.loop.Now() + min(t.options.Timeout, maxPinDuration)
	}
	t.coordinator.loadShare.recordDemand(window.CountDemand())
	if !load.mayStart && !window.IsOpen() {
		return bottleneck{anyShard, window}
	}
	if load.mayStart, load.isCounted = true, !t.isResumed; load.isCounted {
		window.Enter()
	}
	return bottleneck{}
}

func (t *Txn) leaveClientWindow() {
	if t.endStep(); t.load.isCounted {
		t.load.isCounted = false
		t.coordinator.clientWindow.Leave()
	}
}

// getRemainingTime returns 0 only if t has no timeout.
func (t *Txn) getRemainingTime() time.Duration {
	if t.load.deadline == 0 {
		return 0
	}
	return max(t.load.deadline-t.coordinator.loop.Now(), time.Nanosecond)
}

// beginStep may be repeated until endStep. The step has begun unless the result has a gate.
func (t *Txn) beginStep() bottleneck {
	b := t.enterClientWindow()
	if b.gate == nil && !t.load.isInStep && !t.isResumed {
		t.load.isInStep, t.load.stepStart = true, t.coordinator.loop.Now()
		t.coordinator.clientWindow.BeginStep()
	}
	return b
}

func (t *Txn) endStep() {
	if t.load.isInStep {
		t.coordinator.clientWindow.RecordStep(t.load.stepStart)
		t.discardStep()
	}
}

// discardStep ends the step, if there is one, without recording its latency.
func (t *Txn) discardStep() {
	if t.load.isInStep {
		t.load.isInStep = false
		t.coordinator.clientWindow.EndStep()
	}
}

// suspendStep precedes a wait for a shard. The client's window counts none, or one slow shard would fill it.
func (t *Txn) suspendStep() {
	t.discardStep()
	t.leaveClientWindow()
}

// updateBottleneck includes the window of shard in b.
func (t *Txn) updateBottleneck(b *bottleneck, shard keyspace.GroupID) {
	if t.load.hasWaited || t.load.hasReservation || b.shard == anyShard {
		return
	}
	switch window := t.coordinator.router.GetWindow(shard); {
	case !window.IsOpen() && (b.gate == nil || window.GetUsage() > b.gate.GetUsage()):
		*b, t.load.window = bottleneck{shard, window}, window
	case b.gate == nil:
		t.load.window = window
	}
}

// waitForCapacity calls resume once b.gate, which is not nil, has room. It calls fail instead if the
// transaction is refused or has ended.
func (t *Txn) waitForCapacity(b bottleneck, resume func(), fail func(error)) {
	t.suspendStep() // resume begins the step again.
	b.gate.Wait(t.getRemainingTime(), func(failure *wire.Error) {
		switch {
		case t.isReleased || t.coordinator.isClosed:
			fail(ErrClosed)
		case failure == loadcontrol.Refusal:
			fail(refusalError(b.shard))
		case failure != nil && b.shard == anyShard:
			fail(convertError(keyspace.MetadataGroup, failure))
		case failure != nil:
			fail(convertError(b.shard, failure))
		default:
			t.load.mayStart, t.load.hasWaited = true, b.shard != anyShard
			resume()
		}
	})
}

// passClientWindow calls done once the client's window counts t.
func (t *Txn) passClientWindow(done func(error)) {
	if b := t.enterClientWindow(); b.gate != nil {
		t.waitForCapacity(b, func() { t.passClientWindow(done) }, done)
	} else {
		done(nil)
	}
}

// takeSnapshot is ensureStartTS as a step of its own.
func (t *Txn) takeSnapshot(done func(error)) {
	if b := t.beginStep(); b.gate != nil {
		t.waitForCapacity(b, func() { t.takeSnapshot(done) }, done)
		return
	}
	t.ensureStartTS(func(err error) {
		t.endStep()
		done(err)
	})
}

// reserveWindow counts the first request of t while t waits for its timestamp. Without that, a window
// with room for one request would release all of its waiters, whose snapshots would then age at the leader.
func (t *Txn) reserveWindow() *loadcontrol.Window {
	if t.load.hasReservation = t.load.window != nil; t.load.hasReservation {
		t.load.window.Enter()
	}
	return t.load.window
}

// endReservation undoes the call of reserveWindow that returned window.
func (t *Txn) endReservation(window *loadcontrol.Window) {
	if t.load.hasReservation = false; window != nil {
		window.Leave()
	}
}

// CheckLoad may be called before a new transaction with timeout. It fails if the transaction cannot start in
// time. If the transaction must wait, Txn.WaitToStart does so before its caller has spent any time on it.
func (c *Coordinator) CheckLoad(timeout time.Duration) (mustWait bool, err error) {
	if mustWait = c.clientWindow.HasWaiters(); mustWait && c.clientWindow.TryRefuse(timeout) {
		err = refusalError(anyShard)
	}
	return mustWait, err
}

// GetClientWindow returns the window of the coordinator's transactions, which is confined to its loop.
func (c *Coordinator) GetClientWindow() *loadcontrol.ClientWindow { return c.clientWindow }

// WaitToStart may follow BeginLazily. Its done is like that of Begin.
func (t *Txn) WaitToStart(done func(error)) {
	t.coordinator.loop.Post(func() { t.start(done) })
}

// failWaitingTxns ends the waits of a closed coordinator.
func (c *Coordinator) failWaitingTxns() {
	c.clientWindow.FailWaiters(loadcontrol.Refusal)
	for index := range keyspace.GroupID(c.shardCount) {
		c.router.GetWindow(index + 1).FailWaiters(loadcontrol.Refusal)
	}
}

// refusalError is the ErrOverloaded of a transaction that had no time left to wait for this bottleneck.shard.
type refusalError keyspace.GroupID

func (e refusalError) Error() string {
	if shard := keyspace.GroupID(e); shard != anyShard {
		return convertError(shard, loadcontrol.Refusal).Error()
	}
	return ErrOverloaded.Error() + ": " + loadcontrol.Refusal.Message
}

func (refusalError) Unwrap() error { return ErrOverloaded }

func (c *Coordinator) countWaitingReads() (count int) {
	for index := range keyspace.GroupID(c.shardCount) {
		count += c.router.GetWindow(index + 1).CountWaitingReads()
	}
	return count
}
