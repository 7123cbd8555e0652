package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/history"
)

const (
	verifyConcurrency = 32
	readBackBatchSize = 512
	// repeatInterval selects the decided transactions whose outcome is requested once more.
	repeatInterval = 50
)

// verify runs after the faults and the workloads. It waits for the locks first, since the later
// steps would resolve them.
func (r *run) verify() {
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"readiness", r.waitUntilReady}, {"locks", r.checkNoLocks}, {"outcomes", r.settleOutcomes},
		{"values", r.readBack}, {"checksums", r.compareChecksums}, {"invariants", r.checkInvariants},
	} {
		r.logger.Print("verify ", step.name)
		if err := step.run(); err != nil {
			r.addViolation(err)
			break
		}
	}
	r.addFigure("checked_txns", float64(len(r.history.Txns)))
	if err := r.history.Check(); err != nil {
		r.addViolation(fmt.Errorf("history: %w", err))
	}
}

func (r *run) checkNoLocks() (err error) {
	r.locksLeft, err = r.waitUntilUnlocked(r.keyPrefix, math.MaxUint64)
	return err
}

// countLocks counts the locks under prefix of the transactions that started before endTS.
func (r *run) countLocks(ctx context.Context, prefix string, endTS primakv.Timestamp) (lockCount int, err error) {
	for lock, err := range r.session.client.ListLocks(ctx) {
		if err != nil {
			return 0, err
		}
		if lock.Txn.StartTS < endTS && strings.HasPrefix(string(lock.Key), prefix) {
			lockCount++
		}
	}
	return lockCount, nil
}

// waitUntilUnlocked waits until countLocks finds none. Listing locks does not resolve them.
func (r *run) waitUntilUnlocked(prefix string, endTS primakv.Timestamp) (lockCount int, err error) {
	err = r.waitUntil("no lock is left", func(ctx context.Context) error {
		count, err := r.countLocks(ctx, prefix, endTS)
		if err != nil {
			return err
		}
		if lockCount = count; count > 0 {
			return fmt.Errorf("%d locks remain under %q", count, prefix)
		}
		return nil
	})
	return lockCount, err
}

// settleOutcomes aborts each writer without a known outcome, which reveals that outcome. It does the
// same for a sample of the others, whose outcome must not change.
func (r *run) settleOutcomes() error {
	isDecided := map[uint64]bool{}
	for _, report := range r.history.Reports {
		if report.State == history.Committed || report.State == history.Aborted {
			isDecided[report.StartTS] = true
		}
	}
	group, groupCtx := errgroup.WithContext(r.ctx)
	group.SetLimit(verifyConcurrency)
	for index := range r.history.Txns {
		txn := &r.history.Txns[index]
		keys := listWrittenKeys(txn)
		if len(keys) == 0 || isDecided[txn.StartTS] && index%repeatInterval != 0 {
			continue
		}
		if !isDecided[txn.StartTS] {
			r.addFigure("settled_outcomes", 1)
		}
		group.Go(func() error {
			if groupCtx.Err() != nil {
				return nil
			}
			return r.settleOutcome(primakv.TxnID{StartTS: txn.StartTS, Primary: keys[0]}, keys)
		})
	}
	return group.Wait()
}

func (r *run) settleOutcome(id primakv.TxnID, keys [][]byte) error {
	return r.waitUntil(fmt.Sprintf("txn %d has an outcome", id.StartTS), func(ctx context.Context) error {
		_, err := r.session.requestOutcome(id, func() (primakv.Outcome, error) { return r.session.client.Abort(ctx, id, keys...) })
		return err
	})
}

// readBack reads every key that any attempt wrote, so that the history shows each lost or extra write.
func (r *run) readBack() error {
	keys := map[string]struct{}{}
	for index := range r.history.Txns {
		for _, key := range listWrittenKeys(&r.history.Txns[index]) {
			keys[string(key)] = struct{}{}
		}
	}
	group, groupCtx := errgroup.WithContext(r.ctx)
	group.SetLimit(verifyConcurrency)
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(keys)), readBackBatchSize) {
		group.Go(func() error {
			if groupCtx.Err() != nil {
				return nil
			}
			return r.waitUntilReadable(batch)
		})
	}
	return group.Wait()
}

func (r *run) waitUntilReadable(keys []string) error {
	return r.waitUntil("the keys are readable", func(ctx context.Context) error { return r.readKeys(ctx, keys) })
}

func (r *run) readKeys(ctx context.Context, keys []string) error {
	return r.session.update(ctx, func(a *attempt) error {
		_, err := a.readKeys(keys...)
		return err
	})
}

// compareChecksums repeats the comparison, because a follower applies entries after its leader.
func (r *run) compareChecksums() error {
	if r.SkipChecksums {
		return nil
	}
	return r.waitUntil("the replicas have equal checksums", func(ctx context.Context) error {
		shards, err := r.admin.GetChecksums(ctx)
		for _, shard := range shards {
			if !shard.IsConsistent() {
				err = errors.Join(err, fmt.Errorf("shard %d has replicas %+v", shard.Shard, shard.Replicas))
			}
		}
		return err
	})
}

// checkInvariants asks every replica, since a former leader may have counted the violation.
func (r *run) checkInvariants() error {
	status, err := r.getStatus()
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		report, reportErr := r.getNodeReport(node.Address)
		err = errors.Join(err, reportErr)
		for _, replica := range report.GetReplicas() {
			if count := replica.Shard.GetInvariantViolations(); count > 0 {
				err = errors.Join(err, fmt.Errorf("shard %d on node %s counted %d invariant violations", replica.Status.Group, node.Address, count))
			}
		}
	}
	return err
}

// raiseDuration reports the longest time that any step of this name took since its start.
func (r *run) raiseDuration(name string, start time.Duration) {
	r.raiseFigure(name, convertToMilliseconds(readClock()-start))
}
