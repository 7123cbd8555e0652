package sim

import (
	"errors"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/test/history"
)

var errCancelled = errors.New("cancelled by the workload")

// step is one part of a transaction's body. It calls next, or attempt.fail, once.
type step func(a *attempt, next func())

// attempt runs a body on one coordinator.Txn, ends it in a random way and records what happens.
type attempt struct {
	*client
	body             []step
	txn              *coordinator.Txn
	record           history.Txn
	writtenKeys      [][]byte
	beganAt, endedAt time.Duration // By readFastestClock.
	isEndRecorded    bool
	// repeatsCommit makes the first unknown outcome lead to another Commit.
	repeatsCommit bool
	// onEnd, if set, makes this a single plain commit and receives its result.
	onEnd func(error)
}

func (c *client) beginTxn() {
	random := c.Rand()
	options := coordinator.Options{SnapshotIsolation: random.IntN(8) == 0, UsesRetry: true}
	options.Timeout = drawOne(random, []time.Duration{0, 200 * time.Millisecond, 5 * time.Second})
	if random.IntN(8) == 0 {
		options.LockTTL = time.Millisecond << random.IntN(10)
	}
	if random.IntN(8) == 0 {
		options.Primary = []byte(drawKey(random, "unwritten"))
	}
	a := c.newAttempt(c.sim.generateBody(random), options.SnapshotIsolation)
	if random.IntN(4) == 0 {
		a.txn = c.coordinator.Begin(options, a.start)
		return
	}
	var err error
	a.txn, err = c.coordinator.BeginLazily(options)
	a.start(err)
}

func (c *client) newAttempt(body []step, isSnapshot bool) *attempt {
	return &attempt{client: c, body: body, beganAt: c.sim.readFastestClock(), record: history.Txn{Invoked: c.scheduler.Now(), IsSnapshot: isSnapshot}}
}

func (a *attempt) start(err error) {
	a.Post(func() {
		if err != nil {
			a.finish(err)
			return
		}
		a.recordStartTS()
		a.runSteps(a.body)
	})
}

// recordStartTS reports whether the transaction has a StartTS yet.
func (a *attempt) recordStartTS() bool {
	if startTS := a.txn.ID().StartTS; startTS != a.record.StartTS {
		a.record.StartTS = startTS
		a.setDeadlines()
	}
	return a.record.StartTS != 0
}

func (a *attempt) runSteps(steps []step) {
	if a.record.EarlyOperationCount == 0 && a.txn.HasUnconfirmedRead() {
		a.record.EarlyOperationCount = len(a.record.Operations)
	}
	if len(steps) == 0 {
		a.end()
		return
	}
	steps[0](a, func() { a.runSteps(steps[1:]) })
}

func (a *attempt) saveRecord() {
	a.record.Completed = a.scheduler.Now()
	a.sim.history.RecordTxn(a.record)
}

// fail ends an attempt whose body met err. The reads so far must still be consistent.
func (a *attempt) fail(err error) {
	if a.record.IsUnconfirmed = a.record.IsUnconfirmed || a.txn.HasUnconfirmedRead(); a.record.IsUnconfirmed && errors.Is(err, coordinator.ErrConflict) {
		a.sim.coverage["early read: failed its confirmation"]++
	}
	if a.recordStartTS() {
		a.checkRetention(err)
		a.saveRecord()
		a.sim.recordReport(a.txn.ID(), a.scheduler.Now(), history.Aborted, 0)
	}
	a.txn.Discard(err)
	a.finish(err)
}

// finish starts the next attempt if the coordinator allows one, and otherwise the next transaction.
func (a *attempt) finish(err error) {
	if a.onEnd != nil {
		a.onEnd(err)
		return
	}
	if !a.sim.isWorkloadStopped && a.record.StartTS != 0 && a.txn.IsRetryable() {
		next := a.newAttempt(a.body, a.record.IsSnapshot)
		next.txn = a.txn.Retry(next.start)
		return
	}
	a.scheduleTxn()
}

// recordEnd saves an attempt whose body has ended, and reports whether it has the StartTS for that.
func (a *attempt) recordEnd() bool {
	if !a.isEndRecorded && a.recordStartTS() {
		a.isEndRecorded = true
		a.sim.deadlines[a.record.StartTS].committedOutcome = a.endedAt + a.sim.settings.outcomeRetention
		a.saveRecord()
		if len(a.writtenKeys) > 0 {
			a.sim.writers = append(a.sim.writers, a.txn.ID())
		}
	}
	return a.isEndRecorded
}

// waitForStartTS calls next once the commit has obtained a StartTS, even if its client dies right after.
func (a *attempt) waitForStartTS(next func()) {
	if a.recordEnd() {
		next()
	} else if !a.isDead && a.txn.IsInDoubt() {
		a.scheduler.After(time.Millisecond, func() { a.waitForStartTS(next) })
	}
}

func (a *attempt) end() {
	a.endedAt, a.record.HasNoSnapshot = a.sim.readFastestClock(), a.txn.NeedsSnapshot()
	if a.record.IsUnconfirmed = a.txn.HasUnconfirmedRead(); a.record.IsUnconfirmed {
		a.sim.coverage["early read: unconfirmed at the commit"]++
	}
	if len(a.writtenKeys) == 0 {
		a.commitReads()
		return
	}
	a.recordEnd()
	defer a.waitForStartTS(func() {})
	random := a.Rand()
	if a.onEnd != nil {
		a.commit()
		return
	}
	switch random.IntN(20) {
	case 0, 1:
		phase := coordinator.AfterPartialPrewrite + coordinator.Phase(random.IntN(3))
		a.txn.Abandon(phase, a.newCompletion(func() {}))
	case 2, 3:
		a.txn.Prepare(a.newCompletion(func() {
			prepared, id := a.txn.Prepared(), a.txn.ID()
			a.sim.startRacingRequests(id, a.writtenKeys, &prepared)
			a.After(drawDuration(random, 100*time.Millisecond), func() { a.coordinator.CommitPrepared(prepared, a.sim.newReporter(id)) })
		}))
	case 4, 5:
		a.commit()
		a.waitForStartTS(func() { a.sim.startRacingRequests(a.txn.ID(), a.writtenKeys[:random.IntN(len(a.writtenKeys))], nil) })
	case 6:
		a.repeatsCommit = random.IntN(2) == 0
		task := a.commit()
		a.After(drawDuration(random, 10*a.network.latency), func() { task.Cancel(errCancelled) })
	case 7, 8:
		if a.record.HasNoSnapshot || a.record.IsUnconfirmed {
			a.commit()
			return
		}
		a.startResumedCommits()
		a.scheduleTxn()
	default:
		a.commit()
	}
}

// commitReads ends an attempt without writes. Its commit confirms its reads.
func (a *attempt) commitReads() {
	if !a.record.IsUnconfirmed {
		a.recordEnd()
		a.txn.Commit(func(error) { a.scheduleTxn() })
		return
	}
	a.txn.Commit(func(err error) {
		if err != nil {
			a.fail(err)
			return
		}
		a.record.IsUnconfirmed = false
		a.recordEnd()
		a.scheduleTxn()
	})
}

func (a *attempt) commit() coordinator.Task {
	invoked := a.scheduler.Now()
	return a.txn.Commit(a.newCompletion(func() {
		a.txn.RecycleWrites()
		a.sim.recordReport(a.txn.ID(), invoked, history.Committed, a.txn.Prepared().CommitTS)
		a.scheduler.After(time.Nanosecond, a.readAfterCommit) // The history treats equal times as concurrent.
	}))
}

// newCompletion returns the callback of Commit, Prepare or Abandon. Every error but an unknown
// outcome promises that the attempt cannot commit.
func (a *attempt) newCompletion(onSuccess func()) func(error) {
	invoked := a.scheduler.Now()
	return func(err error) {
		if !a.recordEnd() { // Nothing was sent.
			a.Post(func() { a.finish(err) })
			return
		}
		a.checkRetention(err)
		a.sim.recordMismatch(a.record, err)
		if err == nil {
			a.sim.rememberValues(a.record.Operations...)
		}
		a.Post(func() {
			switch {
			case err == nil:
				onSuccess()
			case errors.Is(err, coordinator.ErrOutcomeUnknown):
				a.sim.recordReport(a.txn.ID(), invoked, history.Unknown, 0)
				if a.repeatsCommit {
					a.repeatsCommit = false
					a.sim.coverage["commit repeated after an unknown outcome"]++
					a.commit()
					return
				}
			default:
				a.sim.recordReport(a.txn.ID(), invoked, history.Aborted, 0)
			}
			a.finish(err)
		})
	}
}
