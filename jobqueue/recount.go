package jobqueue

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/primakv/primakv"
)

// The first version counted a job twice if it was enqueued twice with one ReadyAt. Only the difference between
// a tenant's ready counters and its entries shows that. No later operation changes that excess, so one recount per
// tenant removes it. The recount stores the excess, which keeps it from being applied twice.

const (
	// recountWaitTimeout bounds the delay of GetCounts while a backlog is long, or a shard is unavailable.
	recountWaitTimeout = 5 * time.Second
	recountTimeout     = time.Hour
)

type readyRecount struct {
	task   backgroundTask
	excess int64 // Valid once task has succeeded.
}

// findReadyExcess returns by how much the ready counters of tenant exceed its entries in the snapshot of txn. It
// returns 0 while that is unknown.
func (q *Queue) findReadyExcess(ctx context.Context, txn *primakv.Txn, tenant string) (int64, error) {
	stored, _ := q.recounts.LoadOrStore(locateCount(txn, tenant), new(readyRecount))
	recount, cluster := stored.(*readyRecount), (*primakv.Client)(getClientTxn(txn).GetClient())
	if !recount.task.hasSucceeded.Load() {
		q.recountWaits.runWaits(ctx, func(ctx context.Context) {
			// The tenant may have further partitions until the discovery has succeeded.
			if q.startDiscovery(cluster).wait(ctx, recountWaitTimeout); q.getClusterState(cluster).discovery.hasSucceeded.Load() {
				recount.task.start(func() (err error) {
					recount.excess, err = q.removeReadyExcess(cluster, tenant)
					return err
				}).wait(ctx, recountWaitTimeout)
			}
		})
	}
	// Without an excess, txn must not read the key that the recount has written, or it could not commit.
	if !recount.task.hasSucceeded.Load() || recount.excess == 0 {
		return 0, nil
	}
	if _, isRemoved, err := q.readExcess(ctx, txn, tenant); err != nil || isRemoved {
		return 0, err
	}
	return recount.excess, nil
}

func (q *Queue) readExcess(ctx context.Context, txn Txn, tenant string) (excess int64, isStored bool, err error) {
	values, err := txn.BatchGet(ctx, [][]byte{q.encodeExcessKey(tenant)})
	if err != nil || values[0] == nil {
		return 0, false, err
	}
	excess, err = decodeCounter(q.encodeExcessKey(tenant), values[0])
	return excess, true, err
}

// removeReadyExcess corrects the ready counters of tenant unless another call has, and returns the removed excess.
func (q *Queue) removeReadyExcess(cluster *primakv.Client, tenant string) (excess int64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), recountTimeout)
	defer cancel()
	var differences []int64
	var isStored bool
	err = cluster.View(ctx, func(txn *primakv.Txn) (err error) {
		if excess, isStored, err = q.readExcess(ctx, txn, tenant); err == nil && !isStored {
			differences, excess, err = q.compareReadyCounters(ctx, txn, tenant)
		}
		return err
	})
	if err != nil || isStored {
		return excess, err
	}
	// This transaction reads nothing, so it conflicts with no operation since the snapshot above.
	err = cluster.Update(ctx, func(txn *primakv.Txn) error {
		err := txn.PutIf(q.encodeExcessKey(tenant), binary.LittleEndian.AppendUint64(nil, uint64(excess)), nil)
		for partition, difference := range differences {
			if err == nil && difference != 0 {
				err = txn.Add(q.appendCounterKey(nil, Ready, tenant, partition), -difference)
			}
		}
		return err
	})
	if errors.Is(err, primakv.ErrConditionFailed) {
		return excess, nil // Another recount has found the same excess.
	}
	return excess, err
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
