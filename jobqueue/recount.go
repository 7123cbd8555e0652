package jobqueue

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
)

// The first version counted a job twice if it was enqueued twice with one ReadyAt. Only the difference between
// a tenant's ready counters and its entries shows that. No later operation changes that excess, so one recount per
// tenant removes it. The recount stores the excess, which keeps it from being applied twice.

const (
	// recountWaitTimeout bounds the delay of GetCounts while the cluster accepts no writes.
	recountWaitTimeout = 5 * time.Second
	recountTimeout     = time.Hour
)

type readyRecount struct {
	comparison sharedRead
	excess     atomic.Pointer[readyExcess] // Nil until comparison has succeeded.
	removal    backgroundTask
}

// readyExcess is the result of compareReadyCounters, or the total that an earlier recount has stored.
type readyExcess struct {
	total       int64
	differences []int64
	isStored    bool
}

// findReadyExcess returns by how much the ready counters of tenant exceed its entries in the snapshot of txn. It
// returns 0 if an outage prevents the recount. It must follow discoverTenantPartitions.
func (q *Queue) findReadyExcess(ctx context.Context, txn *primakv.Txn, tenant string) (int64, error) {
	cluster := getClient(txn)
	// Only an outage leaves the tenant undiscovered. A recount that omits a partition could corrupt the counters.
	if !q.isTenantDiscovered(cluster, tenant) {
		return 0, nil
	}
	stored, _ := q.recounts.LoadOrStore(locateCount(txn, tenant), new(readyRecount))
	recount := stored.(*readyRecount)
	excess, err := q.waitForExcess(ctx, cluster, tenant, recount)
	if excess == nil {
		return 0, err
	}
	if !excess.isStored && !recount.removal.hasSucceeded.Load() {
		removal := recount.removal.start(func() error { return q.removeReadyExcess(cluster, tenant, excess) })
		q.recountWaits.runWaits(ctx, func(ctx context.Context) { removal.wait(ctx, recountWaitTimeout) })
	}
	// Without an excess, txn must not read the key that the recount has written, or it could not commit.
	if excess.total == 0 {
		return 0, nil
	}
	if _, isRemoved, err := q.readExcess(ctx, txn, tenant); err != nil || isRemoved {
		return 0, err
	}
	return excess.total, nil
}

// waitForExcess returns the result of recount.comparison, or nil while a shard of the ready index of tenant is unavailable.
func (q *Queue) waitForExcess(ctx context.Context, cluster *primakv.Client, tenant string, recount *readyRecount) (*readyExcess, error) {
	for mayHaveOutage := (*client.Client)(cluster).MayHaveOutage(); recount.excess.Load() == nil; mayHaveOutage = true {
		if mayHaveOutage && q.isReadyIndexUnavailable(cluster, tenant) {
			break
		}
		comparison := recount.comparison.start(func() error { return q.loadReadyExcess(cluster, tenant, recount) })
		select {
		case <-comparison.ended:
			if errors.Is(comparison.err, primakv.ErrClosed) { // The client may be another caller's.
				return nil, fmt.Errorf("recount of tenant %q is %w: its client was closed", tenant, primakv.ErrUnavailable)
			}
			if comparison.err != nil {
				return nil, fmt.Errorf("recount of tenant %q: %w", tenant, comparison.err)
			}
		case <-time.After(countWaitTimeout):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return recount.excess.Load(), nil
}

func (q *Queue) isReadyIndexUnavailable(cluster *primakv.Client, tenant string) bool {
	if target := (*client.Client)(cluster); target.IsAnyShardUnavailable() {
		for partition := range max(q.PartitionCount(tenant), q.partitions.getCount(tenant)) {
			if target.IsUnavailable(q.appendIndexPrefix(nil, Ready, tenant, partition)) {
				return true
			}
		}
	}
	return false
}

func (q *Queue) readExcess(ctx context.Context, txn Txn, tenant string) (excess int64, isStored bool, err error) {
	values, err := txn.BatchGet(ctx, [][]byte{q.encodeExcessKey(tenant)})
	if err != nil || values[0] == nil {
		return 0, false, err
	}
	excess, err = decodeCounter(q.encodeExcessKey(tenant), values[0])
	return excess, true, err
}

// loadReadyExcess sets recount.excess.
func (q *Queue) loadReadyExcess(cluster *primakv.Client, tenant string, recount *readyRecount) error {
	ctx, cancel := context.WithTimeout(context.Background(), recountTimeout)
	defer cancel()
	var excess readyExcess
	err := cluster.View(ctx, func(txn *primakv.Txn) (err error) {
		if excess.total, excess.isStored, err = q.readExcess(ctx, txn, tenant); err == nil && !excess.isStored {
			excess.differences, excess.total, err = q.compareReadyCounters(ctx, txn, tenant)
		}
		return err
	})
	if err == nil {
		recount.excess.Store(&excess)
	}
	return err
}

// removeReadyExcess corrects the ready counters of tenant unless another call has.
func (q *Queue) removeReadyExcess(cluster *primakv.Client, tenant string, excess *readyExcess) error {
	ctx, cancel := context.WithTimeout(context.Background(), recountTimeout)
	defer cancel()
	// This transaction reads nothing, so it conflicts with no operation since the snapshot of excess.
	err := cluster.Update(ctx, func(txn *primakv.Txn) error {
		err := txn.PutIf(q.encodeExcessKey(tenant), binary.LittleEndian.AppendUint64(nil, uint64(excess.total)), nil)
		for partition, difference := range excess.differences {
			if err == nil && difference != 0 {
				err = txn.Add(q.appendCounterKey(nil, Ready, tenant, partition), -difference)
			}
		}
		return err
	})
	if errors.Is(err, primakv.ErrConditionFailed) {
		return nil // Another recount has found the same excess.
	}
	return err
}

// compareReadyCounters returns each partition's ready counter minus its entries, and their sum. Both are zero
// unless that sum is positive: a change of the partition count moves counts between partitions.
func (q *Queue) compareReadyCounters(ctx context.Context, txn *primakv.Txn, tenant string) (differences []int64, excess int64, err error) {
	partitionCount, err := q.countUsedPartitions(ctx, txn, tenant)
	if err != nil {
		return nil, 0, err
	}
	keys := make([][]byte, partitionCount)
	for partition := range keys {
		keys[partition] = q.appendCounterKey(nil, Ready, tenant, partition)
	}
	if differences, err = readCounters(ctx, txn, keys); err != nil {
		return nil, 0, err
	}
	for partition := range differences {
		prefix := q.appendIndexPrefix(nil, Ready, tenant, partition)
		for pair, err := range txn.Scan(ctx, prefix, primakv.PrefixEnd(prefix), primakv.ScanOptions{KeysOnly: true}) {
			if err != nil {
				return nil, 0, err
			}
			if _, isEntry := decodeEntry(Ready, pair, len(prefix)); isEntry {
				differences[partition]--
			}
		}
		excess += differences[partition]
	}
	if excess <= 0 {
		return nil, 0, nil
	}
	return differences, excess, nil
}
