package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

func TestClaimPassesAnUnavailablePartitionOfAHigherCount(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const jobCount = 20
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	client := openClient(t, cluster.Endpoints())
	nodeIndexes, isAvailable := chooseMajorityOfAShard(t, cluster, "{p}")
	tenant := "tenant"
	for index := 0; isAvailable("{r1:"+tenant+"}") || !isAvailable("{r0:"+tenant+"}") || !isAvailable("{c0:"+tenant+"}"); index++ {
		tenant = fmt.Sprint("tenant", index)
	}
	producer := queueOutage{sharedQueue: sharedQueue{newPartitionedQueue(t, tenant, 2), t, client}, isAvailable: isAvailable}
	var expected, claimed []jobqueue.ID
	for len(expected) < jobCount {
		if id := jobqueue.NewID(); id[15]%2 == 0 && producer.isClaimable(id) {
			expected = append(expected, id)
			producer.requireCommit(func(txn *primakv.Txn) error {
				_, err := producer.Enqueue(t.Context(), txn, jobqueue.Job{ID: id, Tenant: tenant})
				return err
			})
		}
	}
	waitUntil(t, "all locks are resolved", func() bool { return len(collectValues(t, client.ListLocks(t.Context()))) == 0 })
	killNodes(t, cluster, nodeIndexes)

	ctx, worker := newContext(t), newPartitionedQueue(t, tenant, 1)
	for isEmpty := false; !isEmpty || len(claimed) < jobCount; {
		var job jobqueue.Job
		err := client.Update(ctx, func(txn *primakv.Txn) (err error) {
			job, _, err = worker.Claim(ctx, txn, tenant, 0, time.Now())
			return err
		})
		if isEmpty = errors.Is(err, jobqueue.ErrEmpty); !isEmpty {
			require.NoError(t, err, "%d of %d jobs are claimed", len(claimed), jobCount)
			claimed = append(claimed, job.ID)
		}
	}
	require.ElementsMatch(t, expected, claimed)
}
