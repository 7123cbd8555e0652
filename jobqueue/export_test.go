package jobqueue

import (
	"context"
	"time"

	"github.com/primakv/primakv"
)

// CountWaitingWorkers returns the number of WaitAndClaim calls that are between two claim attempts.
func (q *Queue) CountWaitingWorkers() int {
	waiterCount := 0
	for _, state := range q.clusterStates.Range {
		refresher := &state.(*clusterState).refresher
		refresher.mutex.Lock()
		for _, count := range refresher.waiterCounts {
			waiterCount += count
		}
		refresher.mutex.Unlock()
	}
	return waiterCount
}

// SetRefreshTime makes the cached partition counts of cluster valid until refreshAt.
func (q *Queue) SetRefreshTime(cluster *primakv.Client, refreshAt time.Time) {
	q.getClusterState(cluster).schedule.finishRefresh(refreshAt)
}

// FailListingAfterCounterRead starts a counter listing that fails once the read of the counters of tenant has succeeded.
func (q *Queue) FailListingAfterCounterRead(ctx context.Context, cluster *primakv.Client, tenant string) {
	q.getClusterState(cluster).counterListing.start(func() error {
		for ctx.Err() == nil && !q.getCountLookup(cluster, tenant).counterRead.hasSucceeded.Load() {
			time.Sleep(time.Millisecond)
		}
		return context.DeadlineExceeded
	})
}

// ExpireDiscovery makes the latest discovery of cluster partitionRefreshInterval old. It returns false if none has succeeded.
func (q *Queue) ExpireDiscovery(cluster *primakv.Client) bool {
	discoveredAt := &q.getClusterState(cluster).discoveredAt
	previous := discoveredAt.Load()
	return previous != nil && discoveredAt.CompareAndSwap(previous, new(time.Now().Add(-partitionRefreshInterval)))
}

// RaiseCachedCount adds a partition to the cached count of tenant, which restarts the watches of all waiting workers.
func (q *Queue) RaiseCachedCount(tenant string) {
	q.partitions.raiseCount(tenant, q.partitions.getCount(tenant)+1)
}

// IsDiscoveryFinished reports whether the first discovery of cluster has succeeded.
func (q *Queue) IsDiscoveryFinished(cluster *primakv.Client) bool {
	return q.getClusterState(cluster).discovery.hasSucceeded.Load()
}
