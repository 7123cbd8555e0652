package jobqueue

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// The counter listing is a scan of the discovery's range that waits for no lock. It assumes that every locked counter
// exists, which can only add empty partitions. It therefore raises the cached counts, and stores none.

// maxListedLockCount is the number of locks in one partition at which the listing skips that partition. A lock costs
// two scans of all shards, whereas a skipped partition costs each counted tenant one read of its own counters.
const maxListedLockCount = 8

// lockReporter implements coordinator.ReadMemory without a limit, so that scans fail with the key of a blocking lock.
type lockReporter struct{}

func (lockReporter) Reserve(int) error    { return nil }
func (lockReporter) MayWaitForLock() bool { return false }

// listCounters raises the cached count of every tenant above all its counters outside clusterState.unlistedPartitions.
func (q *Queue) listCounters(cluster *primakv.Client) error {
	usedCounts, lockCounts := map[string]int{}, map[int]int{}
	var unlistedPartitions []int
	for pending := []coordinator.KeyRange{q.getDiscoveryRange()}; len(pending) > 0; {
		if q.isDiscovered(cluster) {
			return nil
		}
		remainder := pending[0]
		pending = pending[1:]
		if bytes.Compare(remainder.Start, remainder.End) >= 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), discoveryTimeout)
		err := cluster.View(ctx, func(txn *primakv.Txn) error {
			getClientTxn(txn).LimitReads(lockReporter{})
			for pair, err := range txn.Scan(ctx, remainder.Start, remainder.End, primakv.ScanOptions{KeysOnly: true}) {
				if err != nil {
					return err
				}
				q.recordCounterKey(usedCounts, pair.Key)
				remainder.Start = keyspace.Successor(pair.Key)
			}
			return nil
		})
		cancel()
		if blocked, ok := errors.AsType[*coordinator.ScanBlockedError](err); ok {
			q.recordCounterKey(usedCounts, blocked.Key)
			skipped := coordinator.KeyRange{Start: blocked.Key, End: keyspace.Successor(blocked.Key)}
			_, partition, ok := decodeCounterKey(blocked.Key[len(q.getCounterPrefix()):])
			if prefix := fmt.Appendf(nil, "%s%d:", q.getCounterPrefix(), partition); ok && bytes.HasPrefix(blocked.Key, prefix) {
				if lockCounts[partition]++; lockCounts[partition] == maxListedLockCount {
					unlistedPartitions = append(unlistedPartitions, partition)
				}
				if lockCounts[partition] >= maxListedLockCount {
					skipped = coordinator.KeyRange{Start: prefix, End: primakv.PrefixEnd(prefix)}
				}
			}
			pending = append(pending,
				coordinator.KeyRange{Start: remainder.Start, End: skipped.Start},
				coordinator.KeyRange{Start: skipped.End, End: remainder.End})
		} else if err != nil {
			return err
		}
	}
	for tenant, count := range usedCounts {
		q.partitions.raiseCount(tenant, count)
	}
	q.getClusterState(cluster).unlistedPartitions.Store(&unlistedPartitions)
	return nil
}
