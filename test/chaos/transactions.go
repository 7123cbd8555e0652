package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
)

// racedLockTTL lets the expiry of a prepared transaction take part in the race for its outcome.
const racedLockTTL = 20 * time.Millisecond

// txnMix is the percentage of each special kind of transaction. The remainder are plain writers.
type txnMix struct{ Reads, Scans, Races, Abandons int }

var (
	fullMix = txnMix{Reads: 15, Scans: 8, Races: 2, Abandons: 1}
	// steadyMix leaves no locks to expire, so its latency depends on the injected fault alone.
	steadyMix = txnMix{Reads: 10}
)

// runRandomTxn runs one transaction of w.Mix. isWriter is set if a nil error acknowledges a write.
// Only an attempt formats keys, so that a refused transaction takes little CPU time from the nodes.
func (w *workload) runRandomTxn(ctx context.Context, random *rand.Rand) (isWriter bool, err error) {
	layout, mix := &w.Layout, w.Mix
	bucket := layout.drawBucket(random)
	lists := drawListIndexes(random, 5)
	appended, onlyRead := lists[:1+random.IntN(3)], lists[3:3+random.IntN(2)]
	counter, delta := layout.drawCounter(random), 1+random.Int64N(9)
	write := func(a *attempt) error {
		if _, err := a.readKeys(layout.formatListKeys(bucket, onlyRead)...); err != nil {
			return err
		}
		if err := a.appendToLists(layout.formatListKeys(bucket, appended)...); err != nil {
			return err
		}
		return a.addToCounter(layout.formatCounterKey(counter), delta)
	}
	switch draw := random.IntN(100); {
	case draw < mix.Reads:
		return false, w.session.chooseUpdate()(ctx, func(a *attempt) error {
			_, err := a.readKeys(append(layout.formatListKeys(bucket, lists), layout.formatCounterKey(counter))...)
			return err
		})
	case draw < mix.Reads+mix.Scans:
		return w.runScan(ctx, random, bucket, write)
	case draw < mix.Reads+mix.Scans+mix.Races:
		return false, ignoreContention(w.raceForOutcome(ctx, random, write))
	case draw < mix.Reads+mix.Scans+mix.Races+mix.Abandons:
		return false, ignoreContention(w.abandonCommit(ctx, random, write))
	}
	return true, w.session.chooseUpdate()(ctx, write)
}

// runScan scans one or all shards of bucket, and in half of the cases also writes.
func (w *workload) runScan(ctx context.Context, random *rand.Rand, bucket int, write func(*attempt) error) (isWriter bool, err error) {
	prefix := w.Layout.getShardPrefix(bucket, random.IntN(listsPerBucket))
	if random.IntN(4) == 0 {
		prefix = w.Layout.getBucketPrefix(bucket)
	}
	isWriter = random.IntN(2) == 0
	return isWriter, w.session.chooseUpdate()(ctx, func(a *attempt) error {
		if err := a.scanPrefix(prefix); err != nil || !isWriter {
			return err
		}
		return write(a)
	})
}

// raceForOutcome prepares a transaction, and then sends each kind of request for its outcome twice,
// at random times.
func (w *workload) raceForOutcome(ctx context.Context, random *rand.Rand, write func(*attempt) error) error {
	a, prepared, err := w.session.prepare(ctx, racedLockTTL, write)
	if err != nil {
		return err
	}
	client, id := w.session.client, a.txn.ID()
	requests := []func() (primakv.Outcome, error){
		func() (primakv.Outcome, error) { return client.CommitPrepared(ctx, prepared) },
		func() (primakv.Outcome, error) { return client.Abort(ctx, id) },
		func() (primakv.Outcome, error) { return client.Resolve(ctx, id) },
		func() (primakv.Outcome, error) { return client.GetStatus(ctx, id) },
	}
	errs := make([]error, len(requests))
	var racers sync.WaitGroup
	for index, request := range requests {
		delays := [...]time.Duration{drawDuration(random, 0, 2*time.Millisecond), drawDuration(random, 0, 2*racedLockTTL)}
		racers.Go(func() {
			for _, delay := range delays {
				time.Sleep(delay)
				_, errs[index] = w.session.requestOutcome(id, request)
			}
		})
	}
	racers.Wait()
	return errors.Join(errs...)
}

func (s session) prepare(ctx context.Context, ttl time.Duration, write func(*attempt) error) (*attempt, primakv.PreparedTxn, error) {
	a, err := s.begin(ctx, primakv.WithLockTTL(ttl))
	if err == nil {
		err = s.runBody(a, write)
	}
	if err != nil {
		return nil, primakv.PreparedTxn{}, err
	}
	prepared, err := a.txn.Prepare(ctx)
	return a, prepared, err
}

// abandonCommit leaves the outcome unknown until the end of the run.
func (w *workload) abandonCommit(ctx context.Context, random *rand.Rand, write func(*attempt) error) error {
	a, err := w.session.begin(ctx)
	if err != nil {
		return err
	}
	if err := w.session.runBody(a, write); err != nil {
		return err
	}
	phases := [...]primakvtest.Phase{primakvtest.AfterPartialPrewrite, primakvtest.AfterFullPrewrite, primakvtest.AfterPrimaryCommit}
	return primakvtest.Abandon(ctx, a.txn, phases[random.IntN(len(phases))])
}

// ignoreContention hides the errors that a transaction without retries meets on a healthy cluster.
func ignoreContention(err error) error {
	if matchesAny(err, primakv.ErrConflict, primakv.ErrTxnAborted) {
		return nil
	}
	return err
}

// isDocumentedFailure reports whether a fault may cause err.
func isDocumentedFailure(err error) bool {
	return matchesAny(err, context.DeadlineExceeded, context.Canceled, primakv.ErrUnavailable, primakv.ErrOverloaded,
		primakv.ErrOutcomeUnknown, primakv.ErrCleanupPending, primakv.ErrTxnTooOld)
}

func matchesAny(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
