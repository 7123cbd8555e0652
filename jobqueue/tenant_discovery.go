package jobqueue

import (
	"context"
	"fmt"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
)

// A lock of any tenant, or the outage of any shard, blocks the discovery. Until it has succeeded, operations
// look for the first version's partitions of their own tenant with point reads, which meet no other tenant's lock.

// discoveryBatchPartitionCount is the number of partitions whose counters one transaction reads.
const discoveryBatchPartitionCount = 1000

func (q *Queue) isDiscovered(cluster *primakv.Client, tenant string) bool {
	return q.getClusterState(cluster).discovery.hasSucceeded.Load() || q.getCountLookup(cluster, tenant).isDiscovered.Load()
}

// startFirstVersionProbe starts a probe of the counters per partitionRefreshInterval while the discovery is overdue.
func (q *Queue) startFirstVersionProbe(cluster *primakv.Client, tenant string) {
	if q.isDiscovered(cluster, tenant) || !q.getClusterState(cluster).discovery.isOverdue(counterProbeDelay) {
		return
	}
	if lookup := q.getCountLookup(cluster, tenant); !lookup.firstVersionProbe.hasSucceededWithin(partitionRefreshInterval) {
		lookup.firstVersionProbe.start(func() error {
			q.probeCounters(context.Background(), cluster, tenant, lookup)
			return nil
		})
	}
}

// discoverTenantPartitions raises the cached count of tenant above all its counters. In an outage that is impossible: it
// then returns primakv.ErrUnavailable without the marker of a finished discovery, or if a readable counter shows that
// the first version has added partitions since.
func (q *Queue) discoverTenantPartitions(ctx context.Context, txn Txn, tenant string) error {
	cluster := getClient(txn)
	if cluster == nil || q.isDiscovered(cluster, tenant) {
		return nil
	}
	storedCount, err := q.readPartitionCount(ctx, txn, tenant)
	if err != nil {
		return err
	}
	knownCount, target := max(q.PartitionCount(tenant), storedCount), (*client.Client)(cluster)
	if target.IsAnyShardUnavailable() {
		if isStored, err := q.hasDiscoveryMarker(ctx, txn); err != nil {
			return err
		} else if !isStored {
			return fmt.Errorf("partition count of tenant %q is %w: no scan of the counters has finished, and a shard has not answered", tenant, primakv.ErrUnavailable)
		}
		usedCount, err := q.findUsedCount(ctx, cluster, tenant, knownCount, counterProbeDistance, target.IsUnavailable)
		if err == nil && usedCount > 0 {
			err = fmt.Errorf("partition count of tenant %q is %w: it exceeds %d, and a shard has not answered", tenant, primakv.ErrUnavailable, knownCount)
		}
		return err
	}
	for first := knownCount; first < MaxPartitionCount; first += discoveryBatchPartitionCount {
		usedCount, err := q.findUsedCount(ctx, cluster, tenant, first, discoveryBatchPartitionCount, func([]byte) bool { return false })
		if err != nil {
			return err
		}
		q.partitions.raiseCount(tenant, usedCount)
	}
	q.getCountLookup(cluster, tenant).isDiscovered.Store(true)
	return nil
}

// findUsedCount reads the counters of partitionCount partitions from first on, except those for which isSkipped
// is true. It returns 1 more than the highest of these partitions that has a counter, or 0.
func (q *Queue) findUsedCount(ctx context.Context, cluster *primakv.Client, tenant string, first, partitionCount int, isSkipped func(key []byte) bool) (usedCount int, err error) {
	var keys [][]byte
	var partitions []int
	for partition := first; partition < min(first+partitionCount, MaxPartitionCount); partition++ {
		for state := Ready; state <= Dead; state++ {
			if key := q.appendCounterKey(nil, state, tenant, partition); !isSkipped(key) {
				keys, partitions = append(keys, key), append(partitions, partition)
			}
		}
	}
	// View would retry throughout an outage that starts now. The caller's retry skips the unavailable shards instead.
	txn, err := cluster.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer func() { _ = txn.Rollback(ctx) }()
	values, err := txn.BatchGet(ctx, keys)
	for index, value := range values {
		if value != nil {
			usedCount = max(usedCount, partitions[index]+1)
		}
	}
	return usedCount, err
}
