package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

func TestCountsNeedOnlyTheShardsOfTheirCounters(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const tenantCount = 200
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	client := openClient(t, cluster.Endpoints())
	earlyQueue, err := jobqueue.New(jobqueue.Config{LeaseDuration: time.Minute})
	require.NoError(t, err)
	require.NoError(t, client.Update(newContext(t), func(txn *primakv.Txn) (err error) {
		for index := 0; index < tenantCount && err == nil; index++ {
			_, err = earlyQueue.Enqueue(t.Context(), txn, jobqueue.Job{ID: jobqueue.NewID(), Tenant: fmt.Sprint("tenant", index)})
		}
		return err
	}))
	getCounts := func(ctx context.Context, queue *jobqueue.Queue, tenant string) (counts jobqueue.Counts, err error) {
		err = client.View(ctx, func(txn *primakv.Txn) (err error) {
			counts, err = queue.GetCounts(ctx, txn, tenant)
			return err
		})
		return counts, err
	}
	_, err = getCounts(newContext(t), earlyQueue, "other") // Only earlyQueue finishes its scan of all shards.
	require.NoError(t, err)
	isAvailable := killMajorityOfAShard(t, cluster, "{p}")
	lateQueue, err := jobqueue.New(jobqueue.Config{LeaseDuration: time.Minute})
	require.NoError(t, err)

	tenant := ""
	for index := range tenantCount {
		if name := fmt.Sprint("tenant", index); isAvailable("{c0:"+name+"}") && !isAvailable("{r0:"+name+"}") {
			tenant = name
		}
	}
	require.NotEmpty(t, tenant)
	require.NoError(t, client.View(newContext(t), func(txn *primakv.Txn) error {
		_, err := txn.BatchGet(t.Context(), [][]byte{[]byte("{p}"), []byte("{c0:" + tenant + "}")})
		return err
	}), "wait for the elections")
	for _, queue := range []*jobqueue.Queue{earlyQueue, lateQueue} {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		counts, err := getCounts(ctx, queue, tenant)
		cancel()
		require.NoError(t, err)
		require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, counts)
	}
}
