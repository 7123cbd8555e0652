package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
)

// The deletions before the recovery stand for lost commits, so that the test does not depend on the placement of the keys.
func TestQueueAssumesNothingAcrossARecovery(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{})
	producer, other, keys := openSharedQueue(t, cluster.Endpoints()), openSharedQueue(t, cluster.Endpoints()), layout.Keys(queuePrefix)
	finished := producer.enqueueJob(jobqueue.Job{})
	claimed, err := producer.WaitAndClaim(newContext(t), producer.client, queueTenant, 1)
	require.NoError(t, err)
	producer.requireCommit(func(txn *primakv.Txn) (err error) {
		finished, err = producer.Complete(t.Context(), txn, claimed[0].Lease, time.Now())
		return err
	})
	producer.requireCommit(func(txn *primakv.Txn) error {
		return errors.Join(txn.Delete(keys.PartitionCount(queueTenant)), txn.Delete(keys.AppendJob(nil, finished.ID[:])))
	})
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
	require.NoError(t, errors.Join(cluster.Kill(1), cluster.Kill(2)))
	cli.requireSuccess("recover", "--lost", "2,3", "--accept-data-loss", "--confirm-destroyed")

	producer.requireCommit(func(txn *primakv.Txn) error {
		_, err := producer.Enqueue(t.Context(), txn, jobqueue.Job{ID: finished.ID, Tenant: queueTenant})
		return err
	})
	t.Run("first enqueue stores the partition count", func(t *testing.T) {
		require.NoError(t, other.client.View(newContext(t), func(txn *primakv.Txn) error {
			_, err := txn.Get(t.Context(), keys.PartitionCount(queueTenant))
			return err
		}))
	})
	t.Run("DeleteIf of a stale entry keeps the new job", func(t *testing.T) {
		require.ErrorIs(t, openClient(t, cluster.Endpoints()).Update(newContext(t), func(txn *primakv.Txn) error {
			return other.DeleteIf(t.Context(), txn, finished.Entry())
		}), primakv.ErrConditionFailed)
		require.Equal(t, jobqueue.Ready, other.getJob(finished.ID).State)
	})
}
