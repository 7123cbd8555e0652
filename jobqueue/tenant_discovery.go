package jobqueue

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
)

// A lock of any tenant, or the outage of any shard, blocks the discovery. Until it has succeeded, claims look for the
// first version's partitions of their own tenant with point reads, and GetCounts uses the counter listing.

// isDiscovered reports whether the cached counts cover every partition that the first version used.
func (q *Queue) isDiscovered(cluster *primakv.Client) bool {
	state := q.getClusterState(cluster)
	return state.discovery.hasSucceeded.Load() || state.areCountersListed.Load()
}

// startFirstVersionProbe starts a probe of the counters per partitionRefreshInterval while the discovery is overdue.
func (q *Queue) startFirstVersionProbe(cluster *primakv.Client, tenant string) {
	if q.isDiscovered(cluster) || !q.getClusterState(cluster).discovery.isOverdue(counterProbeDelay) {
		return
	}
	if lookup := q.getCountLookup(cluster, tenant); !lookup.firstVersionProbe.hasSucceededWithin(partitionRefreshInterval) {
		lookup.firstVersionProbe.start(func() error {
			q.probeCounters(context.Background(), cluster, tenant, lookup)
			return nil
		})
	}
}

// discoverTenantPartitions raises the cached count of tenant above all its counters. In an outage that is impossible,
// and it returns the result of checkCountInOutage.
func (q *Queue) discoverTenantPartitions(ctx context.Context, txn Txn, tenant string) error {
	for cluster := getClient(txn); cluster != nil && !q.isDiscovered(cluster); {
		if (*client.Client)(cluster).IsAnyShardUnavailable() {
			return q.checkCountInOutage(ctx, cluster, txn, tenant)
		}
		listing := q.getClusterState(cluster).counterListing.start(func() error { return q.listCounters(cluster) })
		select {
		case <-listing.ended:
			if !q.isDiscovered(cluster) {
				return fmt.Errorf("partition count of tenant %q is %w: the scan of the counters has failed", tenant, primakv.ErrUnavailable)
			}
		case <-time.After(discoveryWaitTimeout): // An outage may have started.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// checkCountInOutage returns primakv.ErrUnavailable without the marker of a finished discovery, or if a readable counter
// shows that the first version has added partitions since.
func (q *Queue) checkCountInOutage(ctx context.Context, cluster *primakv.Client, txn Txn, tenant string) error {
	storedCount, err := q.readPartitionCount(ctx, txn, tenant)
	if err != nil {
		return err
	}
	if isStored, err := q.hasDiscoveryMarker(ctx, txn); err != nil {
		return err
	} else if !isStored {
		return fmt.Errorf("partition count of tenant %q is %w: no scan of the counters has finished, and a shard has not answered", tenant, primakv.ErrUnavailable)
	}
	knownCount := max(q.PartitionCount(tenant), storedCount)
	isUsed, err := q.hasReadableCounter(ctx, cluster, tenant, knownCount)
	if err == nil && isUsed {
		err = fmt.Errorf("partition count of tenant %q is %w: it exceeds %d, and a shard has not answered", tenant, primakv.ErrUnavailable, knownCount)
	}
	return err
}

// hasReadableCounter reports whether one of counterProbeDistance partitions from first on has a counter on an available shard.
func (q *Queue) hasReadableCounter(ctx context.Context, cluster *primakv.Client, tenant string, first int) (bool, error) {
	var keys [][]byte
	for partition := first; partition < min(first+counterProbeDistance, MaxPartitionCount); partition++ {
		for state := Ready; state <= Dead; state++ {
			if key := q.appendCounterKey(nil, state, tenant, partition); !(*client.Client)(cluster).IsUnavailable(key) {
				keys = append(keys, key)
			}
		}
	}
	// View would retry throughout an outage that starts now. The caller's retry skips the unavailable shards instead.
	txn, err := cluster.Begin(ctx)
	if err != nil {
		return false, err
	}
	defer func() { _ = txn.Rollback(ctx) }()
	values, err := txn.BatchGet(ctx, keys)
	return slices.ContainsFunc(values, func(value []byte) bool { return value != nil }), err
}
