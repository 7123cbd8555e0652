package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

// enqueueBesideUnavailableCounters enqueues jobCount jobs in partition 1 of 2. Of the keys that their claims,
// retries and completions may write, isAvailable is false only for the counters of partition 0.
func enqueueBesideUnavailableCounters(t *testing.T, client *primakv.Client, isAvailable func(string) bool, jobCount int) (tenant string, ids []jobqueue.ID) {
	tenant = "tenant"
	for index := 0; isAvailable("{c0:"+tenant+"}") || !isAvailable("{r0:"+tenant+"}") || !isAvailable("{r1:"+tenant+"}") || !isAvailable("{c1:"+tenant+"}"); index++ {
		tenant = fmt.Sprint("tenant", index)
	}
	producer := queueOutage{sharedQueue: sharedQueue{newPartitionedQueue(t, tenant, 2), t, client}, isAvailable: isAvailable}
	for len(ids) < jobCount {
		if id := jobqueue.NewID(); id[15]%2 == 1 && producer.isClaimable(id) && producer.isIndexAvailable(jobqueue.Finished, 'f', id) {
			ids = append(ids, id)
			producer.requireCommit(func(txn *primakv.Txn) error {
				_, err := producer.Enqueue(t.Context(), txn, jobqueue.Job{ID: id, Tenant: tenant})
				return err
			})
		}
	}
	waitUntil(t, "all locks are resolved", func() bool { return len(collectValues(t, client.ListLocks(t.Context()))) == 0 })
	return tenant, ids
}

// See journal/bug-worker-needs-the-counters-of-another-partition.md.
func TestWorkerRunsJobsWhileTheCountersOfAnotherPartitionAreUnavailable(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	t.Run("lower configured count", func(t *testing.T) { requireJobsRunBesideUnavailableCounters(t, 1, true) })
	t.Run("unavailable stored count", func(t *testing.T) { requireJobsRunBesideUnavailableCounters(t, 2, false) })
}

func requireJobsRunBesideUnavailableCounters(t *testing.T, configuredCount int, isStoredCountAvailable bool) {
	t.Parallel()
	const jobCount = 5
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	client := openClient(t, cluster.Endpoints())
	nodeIndexes, isAvailable := chooseShardMajority(t, cluster, func(isAvailable func(string) bool) bool { return isAvailable("{p}") == isStoredCountAvailable })
	tenant, ids := enqueueBesideUnavailableCounters(t, client, isAvailable, jobCount)
	killNodes(t, cluster, nodeIndexes)

	worker := sharedQueue{newPartitionedQueue(t, tenant, configuredCount), t, client}
	for index := range jobCount + 1 {
		claimed, err := worker.WaitAndClaim(newContext(t), client, tenant, 1)
		require.NoError(t, err, "claim %d", index)
		require.Contains(t, ids, claimed[0].Job.ID)
		worker.requireCommit(func(txn *primakv.Txn) (err error) {
			if index == 0 {
				_, err = worker.Retry(t.Context(), txn, claimed[0].Lease, time.Now(), 0)
			} else {
				_, err = worker.Complete(t.Context(), txn, claimed[0].Lease, time.Now())
			}
			return err
		})
	}

	for _, index := range nodeIndexes {
		require.NoError(t, cluster.Restart(index))
	}
	var counts jobqueue.Counts
	ctx, reader := newContext(t), newPartitionedQueue(t, tenant, 1)
	require.NoError(t, client.View(ctx, func(txn *primakv.Txn) (err error) {
		counts, err = reader.GetCounts(ctx, txn, tenant)
		return err
	}))
	require.Equal(t, jobqueue.Counts{jobqueue.Finished: jobCount}, counts)
}
