package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// startOutageWithBacklog enqueues jobCount jobs in one partition, and then makes some shards unavailable. claimable
// holds the jobs whose claims need none of those, in their order. The first job is not among them.
func startOutageWithBacklog(t *testing.T, jobCount int) (queue sharedQueue, endpoints []string, cli cli, claimable []jobqueue.ID) {
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	queue = openSharedQueue(t, cluster.Endpoints())
	var err error
	queue.Queue, err = jobqueue.New(jobqueue.Config{Prefix: queuePrefix, LeaseDuration: time.Hour})
	require.NoError(t, err)
	ids := make([]jobqueue.ID, jobCount)
	queue.requireCommit(func(txn *primakv.Txn) (err error) {
		for index := 0; index < jobCount && err == nil; index++ {
			ids[index] = jobqueue.ID{0: 1, 14: byte(index >> 8), 15: byte(index)}
			_, err = queue.Enqueue(t.Context(), txn, jobqueue.Job{ID: ids[index], Tenant: queueTenant, Payload: []byte(`["done"]`)})
		}
		return err
	})
	queue.getCounts()
	isAvailable := killMajorityOfAShard(t, cluster, "{p}", "{r0:"+queueTenant+"}", "{c0:"+queueTenant+"}")
	claimable = slices.DeleteFunc(slices.Clone(ids), func(id jobqueue.ID) bool {
		running := fmt.Sprintf("{x%d}", queue.LocateEntry(jobqueue.Entry{State: jobqueue.Running, JobID: id}))
		return !isAvailable(queuePrefix+"j"+string(id[:])) || !isAvailable(queuePrefix+"l"+string(id[:])) || !isAvailable(running)
	})
	for index := 0; claimable[0] == ids[index]; index++ {
		_, err := queue.WaitAndClaim(newContext(t), queue.client, queueTenant, 1)
		require.NoError(t, err)
		claimable = claimable[1:]
	}
	return queue, cluster.Endpoints(), cli, claimable
}

func TestClaimsPassJobsOnAnUnavailableShard(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for name, callTimeout := range map[string]time.Duration{"long calls": time.Minute, "short calls": time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			queue, _, _, expected := startOutageWithBacklog(t, 300)
			claimJobs := func() ([]jobqueue.ClaimedJob, error) {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				return queue.WaitAndClaim(ctx, queue.client, queueTenant, 3)
			}
			claimedCount := 0
			for deadline := time.Now().Add(time.Minute); claimedCount < len(expected)/2; {
				claimed, err := claimJobs()
				require.True(t, time.Now().Before(deadline), "%d of %d jobs are claimed: %v", claimedCount, len(expected), err)
				for _, c := range claimed {
					require.Contains(t, expected, c.Job.ID)
					claimedCount++
				}
			}

			// The remaining jobs keep the watch of the partition firing, but must not keep a worker busy.
			callTimeout = 2 * time.Second
			for _, err := claimJobs(); err == nil; {
				_, err = claimJobs()
			}
			before := queue.ClaimAttemptCount()
			_, _ = claimJobs()
			require.Less(t, queue.ClaimAttemptCount()-before, int64(20))
		})
	}
}

func TestExampleWorkersPassJobsOnAnUnavailableShard(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	skipUnlessInstalled(t, "python3")
	queue, endpoints, cli, claimable := startOutageWithBacklog(t, 50)
	worker := startExampleWorker(cli, "python3", "run", endpoints)
	violation := fmt.Errorf("job %v is still ready after 30 s", claimable[0])
	for deadline := time.Now().Add(30 * time.Second); violation != nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if queue.getJob(claimable[0]).State != jobqueue.Ready {
			violation = nil
		}
	}
	require.True(t, slices.ContainsFunc(worker.proxy.listCalls(), func(call gatewayCall) bool {
		return call.method == "Read" && !isPartitionCountRead(t, call)
	}), "the worker has read the record of a job")
	knownbug.Expect(t, violation)
}
