package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

// startPartitionCountOutage enqueues jobCount jobs in the last partition of a tenant, and makes the shard of the
// partition counts unavailable. The jobs need only available shards.
func startPartitionCountOutage(t *testing.T, cluster *localcluster.Cluster, jobCount int) (tenant string, ids []jobqueue.ID) {
	nodeIndexes, isAvailable := chooseShardMajority(t, cluster, func(isAvailable func(string) bool) bool { return !isAvailable("{p}") })
	areAvailable := func(keys ...string) bool {
		return !slices.ContainsFunc(keys, func(key string) bool { return !isAvailable(key) })
	}
	for index := 0; tenant == "" || !areAvailable("{r0:"+tenant+"}", "{c0:"+tenant+"}", "{r2:"+tenant+"}", "{c2:"+tenant+"}"); index++ {
		tenant = fmt.Sprint("tenant", index)
	}
	producer, client := newPartitionedQueue(t, tenant, queuePartitionCount), openClient(t, cluster.Endpoints())
	for len(ids) < jobCount {
		job := jobqueue.Job{ID: jobqueue.NewID(), State: jobqueue.Ready, Tenant: tenant, Payload: []byte(`["done"]`)}
		shared := producer.LocateEntry(jobqueue.Entry{State: jobqueue.Running, JobID: job.ID})
		if producer.LocateEntry(job.Entry()) == 2 &&
			areAvailable(queuePrefix+"j"+string(job.ID[:]), queuePrefix+"l"+string(job.ID[:]), fmt.Sprintf("{x%d}", shared), fmt.Sprintf("{f%d}", shared)) {
			require.NoError(t, client.Update(newContext(t), func(txn *primakv.Txn) error {
				_, err := producer.Enqueue(t.Context(), txn, job)
				return err
			}))
			ids = append(ids, job.ID)
		}
	}
	killNodes(t, cluster, nodeIndexes)
	return tenant, ids
}

func newPartitionedQueue(t *testing.T, tenant string, partitionCount int) *jobqueue.Queue {
	queue, err := jobqueue.New(jobqueue.Config{Prefix: queuePrefix, LeaseDuration: time.Hour, Partitions: map[string]int{tenant: partitionCount}})
	require.NoError(t, err)
	return queue
}

func TestWorkersRunJobsWhileThePartitionCountIsUnavailable(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const jobCountPerWorker = 10
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	tenant, _ := startPartitionCountOutage(t, cluster, 2*jobCountPerWorker)
	for _, partitionCount := range []int{queuePartitionCount, 1} {
		worker, client, ctx := newPartitionedQueue(t, tenant, partitionCount), openClient(t, cluster.Endpoints()), newContext(t)
		for range jobCountPerWorker {
			claimed, err := worker.WaitAndClaim(ctx, client, tenant, 1)
			require.NoError(t, err)
			require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) error {
				_, err := worker.Complete(ctx, txn, claimed[0].Lease, time.Now())
				return err
			}))
		}
		requireUnavailableClaim(t, worker, client, tenant, time.Unix(1, 0))
	}
}

func TestExampleWorkersRunJobsWhileThePartitionCountIsUnavailable(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for name, program := range listWorkerPrograms() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			skipUnlessInstalled(t, program.interpreter)
			cluster, cli := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
			tenant, ids := startPartitionCountOutage(t, cluster, 3)
			cli.withVariable("PYTHONDONTWRITEBYTECODE", "1").startProgram(program.interpreter, append([]string{program.script, "run", queuePrefix, tenant}, cluster.Endpoints()...)...)
			queue := openSharedQueue(t, cluster.Endpoints())
			for _, id := range ids {
				waitUntil(t, "the job is finished", func() bool { return queue.getJob(id).State == jobqueue.Finished })
			}
		})
	}
}

func TestExampleWorkersRunJobsWhileThePartitionCountIsLocked(t *testing.T) {
	runForEachExample(t, func(t *testing.T, queue sharedQueue, startWorker func() exampleWorker) {
		queueOutage{sharedQueue: queue}.enqueueJobWithID(jobqueue.Job{ID: jobqueue.ID{15: 2}, Payload: []byte(`["found"]`)})
		// An enqueue with a higher count locks the count, and a counter of the first job's partition.
		holder, err := queue.client.Begin(t.Context(), primakv.WithLockTTL(5*time.Minute))
		require.NoError(t, err)
		_, enqueueErr := newPartitionedQueue(t, queueTenant, 8).Enqueue(t.Context(), holder, jobqueue.Job{ID: jobqueue.ID{1, 15: 2}, Tenant: queueTenant})
		_, err = holder.Prepare(t.Context())
		require.NoError(t, errors.Join(enqueueErr, err))
		startWorker().waitForOutput("found")
	})
}
