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

// discoveryBatchPartitionCount is the number of partitions whose counters one transaction of readTenantCounters reads.
const discoveryBatchPartitionCount = 1000

// isDiscovered reports whether the cached counts cover every partition that the first version used.
func (q *Queue) isDiscovered(cluster *primakv.Client) bool {
	state := q.getClusterState(cluster)
	unlisted := state.unlistedPartitions.Load()
	return state.discovery.hasSucceeded.Load() || unlisted != nil && len(*unlisted) == 0
}

// isTenantDiscovered is like isDiscovered for the cached count of tenant.
func (q *Queue) isTenantDiscovered(cluster *primakv.Client, tenant string) bool {
	return q.isDiscovered(cluster) || q.getCountLookup(cluster, tenant).areCountersRead.Load()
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
	for cluster := getClient(txn); cluster != nil && !q.isTenantDiscovered(cluster, tenant); {
		if (*client.Client)(cluster).IsAnyShardUnavailable() {
			return q.checkCountInOutage(ctx, cluster, txn, tenant)
		}
		state, lookup := q.getClusterState(cluster), q.getCountLookup(cluster, tenant)
		if unlisted := state.unlistedPartitions.Load(); unlisted != nil {
			return q.readTenantCounters(ctx, cluster, tenant, *unlisted)
		}
		listing := state.counterListing.start(func() error { return q.listCounters(cluster) })
		// The listing's duration grows with the number of locks. That of the point reads does not.
		isReading := lookup.counterRead.isRunning()
		if time.Since(listing.startedAt) >= discoveryWaitTimeout && !isReading && state.counterReadLimiter.Allow() {
			lookup.counterRead.start(func() error { return q.readAllTenantCounters(cluster, tenant) }).wait(ctx, discoveryWaitTimeout)
			continue
		}
		select {
		case <-listing.ended:
			if listing.err != nil && !q.isTenantDiscovered(cluster, tenant) {
				return fmt.Errorf("partition count of tenant %q is %w: the scan of the counters has failed", tenant, primakv.ErrUnavailable)
			}
		case <-time.After(discoveryWaitTimeout): // An outage may have started.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (q *Queue) readAllTenantCounters(cluster *primakv.Client, tenant string) error {
	ctx, cancel := context.WithTimeout(context.Background(), discoveryTimeout)
	defer cancel()
	return q.readTenantCounters(ctx, cluster, tenant, listPartitions(q.PartitionCount(tenant), MaxPartitionCount))
}

// readTenantCounters raises the cached count of tenant above all its counters, with reads that meet no other tenant's lock.
// partitions must include all in which tenant can have a counter above its configured and cached counts.
func (q *Queue) readTenantCounters(ctx context.Context, cluster *primakv.Client, tenant string, partitions []int) error {
	for batch := range slices.Chunk(partitions, discoveryBatchPartitionCount) {
		usedCount, err := q.findUsedCount(ctx, cluster, tenant, batch, func([]byte) bool { return false })
		if err != nil {
			return err
		}
		q.partitions.raiseCount(tenant, usedCount)
	}
	q.getCountLookup(cluster, tenant).areCountersRead.Store(true)
	return nil
}

// listPartitions returns up to partitionCount consecutive partitions from first on, all below MaxPartitionCount.
func listPartitions(first, partitionCount int) (partitions []int) {
	for partition := first; partition < min(first+partitionCount, MaxPartitionCount); partition++ {
		partitions = append(partitions, partition)
	}
	return partitions
}

// checkCountInOutage returns primakv.ErrUnavailable without the marker of a finished discovery, or if a readable counter
// or ready entry shows that the first version has added partitions since.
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
	partitions := listPartitions(knownCount, counterProbeDistance)
	usedCount, err := q.findUsedCount(ctx, cluster, tenant, partitions, (*client.Client)(cluster).IsUnavailable)
	isExceeded := usedCount > 0
	if err == nil && !isExceeded {
		isExceeded, err = q.hasEntryWithUnavailableCounter(ctx, cluster, tenant, partitions)
	}
	if err == nil && isExceeded {
		err = fmt.Errorf("partition count of tenant %q is %w: it exceeds %d, and a shard has not answered", tenant, primakv.ErrUnavailable, knownCount)
	}
	return err
}

// hasEntryWithUnavailableCounter reports whether one of partitions has unavailable counters and a readable ready entry of tenant.
func (q *Queue) hasEntryWithUnavailableCounter(ctx context.Context, cluster *primakv.Client, tenant string, partitions []int) (bool, error) {
	txn, err := cluster.Begin(ctx) // Not View, as in findUsedCount.
	if err != nil {
		return false, err
	}
	defer func() { _ = txn.Rollback(ctx) }()
	isUnavailable := (*client.Client)(cluster).IsUnavailable
	for _, partition := range partitions {
		prefix := q.appendIndexPrefix(nil, Ready, tenant, partition)
		if isUnavailable(q.appendCounterKey(nil, Ready, tenant, partition)) && !isUnavailable(prefix) {
			for _, err := range txn.Scan(ctx, prefix, primakv.PrefixEnd(prefix), primakv.ScanOptions{KeysOnly: true, Limit: 1}) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// findUsedCount reads the counters of tenant in partitions, except those for which isSkipped
// is true. It returns 1 more than the highest of these partitions that has a counter, or 0.
func (q *Queue) findUsedCount(ctx context.Context, cluster *primakv.Client, tenant string, partitions []int, isSkipped func(key []byte) bool) (usedCount int, err error) {
	var keys [][]byte
	var keyPartitions []int
	for _, partition := range partitions {
		for state := Ready; state <= Dead; state++ {
			if key := q.appendCounterKey(nil, state, tenant, partition); !isSkipped(key) {
				keys, keyPartitions = append(keys, key), append(keyPartitions, partition)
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
			usedCount = max(usedCount, keyPartitions[index]+1)
		}
	}
	return usedCount, err
}
