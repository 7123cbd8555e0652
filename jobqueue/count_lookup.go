package jobqueue

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

// A lookup reads one tenant's count in a transaction of its own. If that stalls, it derives a lower bound from the
// tenant's counters: each partition that has held a job has one, and nobody deletes them.

const (
	counterProbeDelay = countWaitTimeout / 2
	// counterProbeDistance is the number of partitions without a readable counter after which a probe ends.
	counterProbeDistance = 32
	// maxProbedTenantCount bounds the concurrent probes of a Queue.
	maxProbedTenantCount = 32
)

type countLookup struct {
	read sharedRead
	// usedCount is 1 more than the highest partition with a committed counter, so all users find the partitions below it.
	usedCount         atomic.Int64
	firstVersionProbe sharedRead
	// counterRead runs readAllTenantCounters.
	counterRead backgroundTask
	// areCountersRead is true once readTenantCounters has succeeded.
	areCountersRead atomic.Bool
}

func (l *countLookup) getUsedCount() int { return max(1, int(l.usedCount.Load())) }

func (q *Queue) getCountLookup(cluster *primakv.Client, tenant string) *countLookup {
	stored, _ := q.countLookups.LoadOrStore(clusterTenant{(*client.Client)(cluster).ClusterTag(), tenant}, new(countLookup))
	return stored.(*countLookup)
}

func (q *Queue) startCountLookup(cluster *primakv.Client, tenant string) *readAttempt {
	lookup := q.getCountLookup(cluster, tenant)
	return lookup.read.start(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), countReadTimeout)
		defer cancel()
		defer time.AfterFunc(counterProbeDelay, func() { q.probeCounters(ctx, cluster, tenant, lookup) }).Stop()
		return cluster.View(ctx, func(txn *primakv.Txn) error {
			count, err := q.readPartitionCount(ctx, txn, tenant)
			if err == nil {
				q.cacheCommittedCount(txn, tenant, count)
			}
			return err
		})
	})
}

// lookUpCount reports whether a lookup has cached the stored count of tenant. It does not wait in a known outage.
func (q *Queue) lookUpCount(ctx context.Context, cluster *primakv.Client, tenant string) bool {
	attempt := q.startCountLookup(cluster, tenant)
	if !q.areCountsUnavailable(cluster) {
		attempt.wait(ctx, countWaitTimeout)
	}
	return attempt.hasSucceeded.Load()
}

// probeCounters raises lookup.usedCount and the cached count. It reads each counter separately, since any may be unavailable.
func (q *Queue) probeCounters(ctx context.Context, cluster *primakv.Client, tenant string, lookup *countLookup) {
	select {
	case q.probeSemaphore <- struct{}{}:
		defer func() { <-q.probeSemaphore }()
	case <-ctx.Done():
		return
	}
	ctx, cancel := context.WithTimeout(ctx, coordinator.RequestTimeout)
	defer cancel()
	lowerBounds := make(chan int)
	for partition, pendingCount := lookup.getUsedCount(), 0; ; pendingCount-- {
		for ; partition < min(lookup.getUsedCount()+counterProbeDistance, MaxPartitionCount); partition++ {
			pendingCount++
			go func(partition int) { lowerBounds <- q.probeCounter(ctx, cluster, tenant, partition) }(partition)
		}
		if pendingCount == 0 {
			return
		}
		if count := <-lowerBounds; count > lookup.getUsedCount() {
			lookup.usedCount.Store(int64(count))
			q.partitions.raiseCount(tenant, count)
		}
	}
}

// probeCounter returns partition + 1 if it can read a ready counter in partition, and otherwise 0.
func (q *Queue) probeCounter(ctx context.Context, cluster *primakv.Client, tenant string, partition int) int {
	err := cluster.View(ctx, func(txn *primakv.Txn) error {
		_, err := txn.Get(ctx, q.appendCounterKey(nil, Ready, tenant, partition))
		return err
	})
	if err != nil {
		return 0
	}
	return partition + 1
}

// predictPartition returns the likely result of preparePartition for an existing job, without waiting.
func (q *Queue) predictPartition(txn Txn, entry Entry) int {
	partition := entry.JobID.selectPartition(q.PartitionCount(entry.Tenant))
	if cluster := getClient(txn); cluster != nil && !q.isCountRecorded(txn, entry.Tenant) {
		if lookup := q.getCountLookup(cluster, entry.Tenant); lookup.read.isUnanswered() {
			return partition % lookup.getUsedCount()
		}
	}
	return partition
}

// preparePartition returns the partition for the counters and the ready entry of a job, and ensures that all users find it
// once txn has committed. While the stored count is unreadable, an existing job gets a partition that is in use.
// A new job always gets its configured one, which determines its order.
func (q *Queue) preparePartition(ctx context.Context, txn Txn, entry Entry, isNewJob bool) (int, error) {
	count := q.PartitionCount(entry.Tenant)
	partition := entry.JobID.selectPartition(count)
	if q.isCountRecorded(txn, entry.Tenant) {
		return partition, nil
	}
	if cluster := getClient(txn); cluster != nil {
		isReadable := q.lookUpCount(ctx, cluster, entry.Tenant)
		usedCount := q.getCountLookup(cluster, entry.Tenant).getUsedCount()
		if !isReadable && (!isNewJob || partition < usedCount) {
			return partition % usedCount, nil
		}
		if q.isCountRecorded(txn, entry.Tenant) {
			return partition, nil
		}
	}
	return partition, q.raiseStoredCount(ctx, txn, entry.Tenant, count)
}
