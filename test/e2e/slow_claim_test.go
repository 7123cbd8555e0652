package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

// The nodes take turns to run for 20 ms, so that stall checks revoke leases before WaitAndClaim can return them.
func TestJobWithOneAttemptRunsOnceOnSlowNodes(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const jobCount, workerCount, slowDuration = 40, 8, 8 * time.Second
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 10})
	queue, err := jobqueue.New(jobqueue.Config{Prefix: queuePrefix, LeaseDuration: 100 * time.Millisecond})
	require.NoError(t, err)
	shared := sharedQueue{queue, t, openClient(t, cluster.Endpoints())}
	var expectedIDs, receivedIDs []jobqueue.ID
	for index := range byte(jobCount) {
		expectedIDs = append(expectedIDs, jobqueue.ID{1 + index}) // All leases are in partition 0.
		queueOutage{sharedQueue: shared}.enqueueJobWithID(jobqueue.Job{ID: expectedIDs[index], MaxAttempts: 1})
	}

	var users sync.WaitGroup
	defer users.Wait()
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	received := make(chan jobqueue.Job, 2*jobCount)
	for range workerCount {
		users.Go(func() {
			for ctx.Err() == nil {
				if claimed, err := queue.WaitAndClaim(ctx, shared.client, queueTenant, 1); err == nil {
					received <- claimed[0].Job
				}
			}
		})
		users.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_ = shared.client.Update(ctx, func(txn *primakv.Txn) error {
					_, _, err := queue.RequeueStalled(ctx, txn, 0, time.Now())
					return err
				})
			}
		})
	}
	for turn, start := 0, time.Now(); time.Since(start) < slowDuration; turn++ {
		index := turn % len(cluster.Endpoints())
		require.NoError(t, cluster.Resume(index))
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, cluster.Pause(index))
	}
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Resume(index))
	}

	for len(receivedIDs) < jobCount {
		select {
		case job := <-received:
			require.EqualValues(t, 1, job.Attempt)
			receivedIDs = append(receivedIDs, job.ID)
		case <-ctx.Done():
			t.Fatalf("the workers have received %d of %d jobs", len(receivedIDs), jobCount)
		}
	}
	require.ElementsMatch(t, expectedIDs, receivedIDs)
	waitUntil(t, "all jobs have stalled", func() bool { return shared.getCounts() == jobqueue.Counts{jobqueue.Dead: jobCount} })
	require.Empty(t, received)
}
