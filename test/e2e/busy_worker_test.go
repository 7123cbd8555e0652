package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

func TestBusyWorkerFindsAPartitionDuringAPreparedEnqueueOfAnotherTenant(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 3})
	producer, ctx := openSharedQueue(t, cluster.Endpoints()), newContext(t)
	expectedID := jobqueue.ID{15: queuePartitionCount - 1}
	queueOutage{sharedQueue: producer}.enqueueJobWithID(jobqueue.Job{ID: expectedID})
	holder, err := producer.client.Begin(ctx, primakv.WithLockTTL(primakv.MaxLockTTL))
	require.NoError(t, err)
	_, err = newPartitionedQueue(t, "another", 2).Enqueue(ctx, holder, jobqueue.Job{ID: jobqueue.ID{1, 15: 1}, Tenant: "another"})
	require.NoError(t, err)
	_, err = holder.Prepare(ctx)
	require.NoError(t, err)

	worker := sharedQueue{newPartitionedQueue(t, queueTenant, 1), t, openClient(t, cluster.Endpoints())}
	for range 10 {
		worker.enqueueJob(jobqueue.Job{})
	}
	waitUntil(t, "the worker has claimed the job of the last partition", func() bool {
		worker.enqueueJob(jobqueue.Job{})
		claimed, err := worker.WaitAndClaim(ctx, worker.client, queueTenant, 1)
		require.NoError(t, err)
		return claimed[0].Job.ID == expectedID
	})
}
