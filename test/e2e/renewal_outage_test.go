package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

func TestRenewalOfABatchPassesAJobOnAnUnavailableShard(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for name, isLeaseAvailable := range map[string]bool{"lease": false, "running entry": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const maxSetupCount = 6
			for range maxSetupCount {
				if checkRenewalInOutage(t, isLeaseAvailable) {
					return
				}
			}
			t.Fatalf("none of %d setups has produced a late claim", maxSetupCount)
		})
	}
}

// checkRenewalInOutage returns false before the fault if a stall has kept its claim from being late.
func checkRenewalInOutage(t *testing.T, isLeaseAvailable bool) (hasRun bool) {
	const leaseDuration, counterPrefix = 2 * time.Second, queuePrefix + "{c0:" + queueTenant + "}"
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	nodeIndexes, isAvailable := chooseMajorityOfAShard(t, cluster, "{p}", "{r0:"+queueTenant+"}", counterPrefix)
	queue, err := jobqueue.New(jobqueue.Config{Prefix: queuePrefix, LeaseDuration: leaseDuration})
	require.NoError(t, err)
	outage := queueOutage{sharedQueue: sharedQueue{queue, t, openClient(t, cluster.Endpoints())}, isAvailable: isAvailable}
	enqueueJob := func(isLeaseAvailable, isEntryAvailable bool) jobqueue.ID {
		id := jobqueue.NewID()
		for !isAvailable(queuePrefix+"j"+string(id[:])) || isAvailable(queuePrefix+"l"+string(id[:])) != isLeaseAvailable ||
			outage.isIndexAvailable(jobqueue.Running, 'x', id) != isEntryAvailable {
			id = jobqueue.NewID()
		}
		outage.enqueueJobWithID(jobqueue.Job{ID: id, MaxAttempts: 1})
		return id
	}
	availableID, unavailableID := enqueueJob(true, true), enqueueJob(isLeaseAvailable, !isLeaseAvailable)
	waitUntil(t, "the locks of the enqueues are resolved", func() bool { return len(collectValues(t, outage.client.ListLocks(t.Context()))) == 0 })

	// A lock on the counter delays the commit of the claim until its leases need a renewal.
	// The call has ended by then, so it leaves the jobs to the next one.
	holder, err := outage.client.Begin(newContext(t), primakv.WithLockTTL(time.Minute))
	require.NoError(t, err)
	require.NoError(t, holder.Delete([]byte(counterPrefix+"x")))
	_, err = holder.Prepare(newContext(t))
	require.NoError(t, err)
	claimCtx, cancelClaim := context.WithCancel(t.Context())
	defer cancelClaim()
	claimResult := make(chan error, 1)
	go func() {
		_, err := queue.WaitAndClaim(claimCtx, outage.client, queueTenant, 2)
		claimResult <- err
	}()
	waitUntil(t, "the claim has started", func() bool { return queue.ClaimAttemptCount() > 0 })
	time.Sleep(leaseDuration)
	cancelClaim()
	require.NoError(t, holder.Rollback(newContext(t)))
	if err = <-claimResult; err == nil {
		t.Log("the claim has new leases, after a rerun or slow reads")
		return false
	}
	require.ErrorIs(t, err, context.Canceled)
	if outage.getJob(availableID).State != jobqueue.Running {
		t.Log("the claim has not committed within its grace period")
		return false
	}
	require.Equal(t, jobqueue.Running, outage.getJob(unavailableID).State)
	waitUntil(t, "the locks of the claim are resolved", func() bool { return len(collectValues(t, outage.client.ListLocks(t.Context()))) == 0 })
	requireClaim := func(expectedID jobqueue.ID) {
		claimed, err := queue.WaitAndClaim(newContext(t), outage.client, queueTenant, 2)
		require.NoError(t, err)
		require.Len(t, claimed, 1)
		require.Equal(t, expectedID, claimed[0].Job.ID)
	}

	killNodes(t, cluster, nodeIndexes)
	requireClaim(availableID)
	for _, index := range nodeIndexes {
		require.NoError(t, cluster.Restart(index))
	}
	requireClaim(unavailableID)
	return true
}
