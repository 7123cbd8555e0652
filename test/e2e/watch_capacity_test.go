package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
)

// The workers need 80,000 watches, and the node has room for about 62,000.
func TestWorkersWhoseWatchesAreRefusedKeepWaiting(t *testing.T) {
	t.Parallel()
	const tenant, workerCount = "tenant", 16
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: 2, ServerArguments: []string{"--memory-limit=256MiB"}})
	ctx, client := newContext(t), openClient(t, cluster.Endpoints())
	queue, err := jobqueue.New(jobqueue.Config{LeaseDuration: time.Minute, Partitions: map[string]int{tenant: 5000}})
	require.NoError(t, err)
	results := make(chan error, workerCount)
	for range workerCount {
		go func() {
			_, err := queue.WaitAndClaim(ctx, client, tenant, 1)
			results <- err
		}()
	}
	waitUntil(t, "a refused worker polls or returns", func() bool { return queue.ClaimAttemptCount() > workerCount || len(results) > 0 })
	for range workerCount {
		require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) error {
			_, err := queue.Enqueue(ctx, txn, jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant})
			return err
		}))
	}
	for range workerCount {
		require.NoError(t, <-results)
	}
}
