package jobqueue

import (
	"context"
	"errors"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// The counter listing is a scan of the discovery's range that waits for no lock. It assumes that every locked counter
// exists, which can only add empty partitions. It therefore raises the cached counts, and stores none.

// lockReporter implements coordinator.ReadMemory without a limit, so that scans fail with the key of a blocking lock.
type lockReporter struct{}

func (lockReporter) Reserve(int) error    { return nil }
func (lockReporter) MayWaitForLock() bool { return false }

// listCounters raises the cached count of every tenant above all its counters.
func (q *Queue) listCounters(cluster *primakv.Client) error {
	usedCounts := map[string]int{}
	for pending := []coordinator.KeyRange{q.getDiscoveryRange()}; len(pending) > 0; {
		if q.isDiscovered(cluster) {
			return nil
		}
		remainder := pending[0]
		pending = pending[1:]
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
			pending = append(pending,
				coordinator.KeyRange{Start: remainder.Start, End: blocked.Key},
				coordinator.KeyRange{Start: keyspace.Successor(blocked.Key), End: remainder.End})
		} else if err != nil {
			return err
		}
	}
	for tenant, count := range usedCounts {
		q.partitions.raiseCount(tenant, count)
	}
	q.getClusterState(cluster).areCountersListed.Store(true)
	return nil
}
