package jobqueue

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
)

// Claims use cached partition counts, which a transaction of its own loads. The shard of the counts, or a lock on
// one of them, thus delays no claim of a job in a known partition by more than countWaitTimeout.

const (
	// countWaitTimeout is how long after its start operations wait for a read of partition counts.
	countWaitTimeout = time.Second
	countReadTimeout = time.Minute
)

// refreshInBackground starts a load of all counts if that is due. It waits for it only if the cache has expired.
func (q *Queue) refreshInBackground(ctx context.Context, cluster *primakv.Client) {
	state := q.getClusterState(cluster)
	if time.Now().Before(state.schedule.getRefreshTime()) {
		return
	}
	load := state.countLoad.start(func() error {
		discovery := q.startDiscovery(cluster)
		startedAt, err := q.loadPartitionCounts(cluster)
		if err == nil {
			discovery.wait(context.Background(), discoveryWaitTimeout)
			state.schedule.finishRefresh(startedAt.Add(partitionRefreshInterval))
		}
		return err
	})
	if !state.schedule.isCurrent() {
		load.wait(ctx, countWaitTimeout)
	}
}

// refreshTenantCount starts a lookup per partitionRefreshInterval while the load of all counts is overdue. A lock on the
// count of any other tenant blocks that load.
func (q *Queue) refreshTenantCount(cluster *primakv.Client, tenant string) {
	q.startFirstVersionProbe(cluster, tenant)
	if !q.areCountsCurrent(cluster) && !q.getCountLookup(cluster, tenant).read.hasSucceededWithin(partitionRefreshInterval) {
		q.startCountLookup(cluster, tenant)
	}
}

// loadPartitionCounts returns a time that precedes its snapshot.
func (q *Queue) loadPartitionCounts(cluster *primakv.Client) (startedAt time.Time, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), countReadTimeout)
	defer cancel()
	err = cluster.View(ctx, func(txn *primakv.Txn) error {
		startedAt = time.Now()
		getClientTxn(txn).CheckShardsOnFailure(slices.Values([][]byte{q.encodePartitionCountKey("")}))
		return q.scanPartitionCounts(ctx, txn, func(tenant string, count int) { q.cacheCommittedCount(txn, tenant, count) })
	})
	return startedAt, err
}

// cacheCommittedCount requires that txn is read-only.
func (q *Queue) cacheCommittedCount(txn Txn, tenant string, count int) {
	if q.partitions.raiseCount(tenant, count); q.PartitionCount(tenant) > 1 {
		q.partitions.setCommittedCount(locateCount(txn, tenant), count)
	}
}

func (q *Queue) areCountsCurrent(cluster *primakv.Client) bool {
	return q.getClusterState(cluster).schedule.isCurrent()
}

func (q *Queue) areCountsUnavailable(cluster *primakv.Client) bool {
	return (*client.Client)(cluster).IsUnavailable(q.encodePartitionCountKey(""))
}

// confirmPartitionCount returns the count on which a claim may base ErrEmpty: a current one, or the cached one during
// an outage of its shard. It returns primakv.ErrUnavailable while the count is locked.
func (q *Queue) confirmPartitionCount(ctx context.Context, txn Txn, tenant string) (int, error) {
	if cluster := getClient(txn); cluster != nil && !q.areCountsCurrent(cluster) {
		if !q.lookUpCount(ctx, cluster, tenant) && !q.areCountsCurrent(cluster) && !q.areCountsUnavailable(cluster) {
			return 0, fmt.Errorf("partition count of tenant %q is %w: it is locked, or its shard has not answered", tenant, primakv.ErrUnavailable)
		}
	}
	return q.partitions.getCount(tenant), nil
}
