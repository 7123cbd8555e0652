package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// delayedClaimPayloadSizes give a claim the minimum lock TTL of 50 ms, and 0.5 s more per job.
var delayedClaimPayloadSizes = []int{0, 128 << 10}

// reportExpiredClaims ends a test whose claims have all lost their locks before its fault. At the minimum TTL, one
// late heartbeat on a loaded machine does that: see TestLateHeartbeatAbortsNoLiveCommit in test/sim.
func reportExpiredClaims(t *testing.T, payloadSize, claimCount int) {
	t.Helper()
	violation := fmt.Errorf("none of %d live claims has kept its locks until the fault", claimCount)
	if payloadSize > 0 {
		t.Fatal(violation)
	}
	knownbug.ExpectRace(t, violation)
}

func TestWaitAndClaimLeavesACommitWhosePrimaryIsUnavailable(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	for _, payloadSize := range delayedClaimPayloadSizes {
		t.Run(fmt.Sprint("payload=", payloadSize), func(t *testing.T) {
			t.Parallel()
			checkClaimWithAnUnavailablePrimary(t, payloadSize)
		})
	}
}

func checkClaimWithAnUnavailablePrimary(t *testing.T, payloadSize int) {
	const tenant, counterKey = "tenant", "}{c0:tenant}x"
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	client, ctx := openClient(t, cluster.Endpoints()), newContext(t)
	victims, isAvailable := chooseMajorityOfAShard(t, cluster, "{p}", "{r0:tenant}", counterKey)
	queue, err := jobqueue.New(jobqueue.Config{LeaseDuration: time.Hour})
	require.NoError(t, err)
	// The record of the job is the primary of its claim.
	enqueueJob := func(isRecordAvailable bool) jobqueue.ID {
		for {
			id := jobqueue.NewID()
			running := fmt.Sprintf("{x%d}", queue.LocateEntry(jobqueue.Entry{State: jobqueue.Running, JobID: id}))
			if isAvailable("j"+string(id[:])) == isRecordAvailable && isAvailable("l"+string(id[:])) && isAvailable(running) {
				require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) error {
					_, err := queue.Enqueue(ctx, txn, jobqueue.Job{ID: id, Tenant: tenant, MaxAttempts: 1, Payload: make([]byte, payloadSize)})
					return err
				}))
				return id
			}
		}
	}
	claimJob := func(ctx context.Context) (jobqueue.ID, error) {
		ctx, cancel := context.WithTimeout(ctx, 45*time.Second)
		defer cancel()
		claimed, err := queue.WaitAndClaim(ctx, client, tenant, 1)
		if err != nil {
			return jobqueue.ID{}, err
		}
		return claimed[0].Job.ID, nil
	}
	strandedID, healthyID := enqueueJob(false), enqueueJob(true)

	// A lock on the counter delays the commit until the nodes are dead.
	holder, err := client.Begin(ctx, primakv.WithLockTTL(time.Minute))
	require.NoError(t, err)
	require.NoError(t, holder.Delete([]byte(counterKey)))
	_, err = holder.Prepare(ctx)
	require.NoError(t, err)
	var claimedID jobqueue.ID
	claimResult := make(chan error, 1)
	isPrimaryLocked := func() bool {
		readCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		err := client.View(readCtx, func(txn *primakv.Txn) error {
			_, err := txn.BatchGet(readCtx, [][]byte{append([]byte("j"), strandedID[:]...)})
			return err
		})
		require.NoError(t, ctx.Err(), "no claim has locked its primary")
		return errors.Is(err, context.DeadlineExceeded)
	}
	// A stall of this process lets the claim's locks expire, while it still waits for the counter. Another claim then replaces it.
	const lockTimeout, maxClaimCount = 3 * time.Second, 8
	for claimCount, isLocked := 0, false; !isLocked; claimCount++ {
		if claimCount == maxClaimCount {
			reportExpiredClaims(t, payloadSize, claimCount)
			return
		}
		claimCtx, cancelClaim := context.WithCancel(ctx)
		t.Cleanup(cancelClaim)
		go func() {
			var err error
			claimedID, err = claimJob(claimCtx)
			claimResult <- err
		}()
		for deadline := time.Now().Add(lockTimeout); !isLocked && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			isLocked = isPrimaryLocked()
		}
		if !isLocked {
			cancelClaim()
			require.ErrorIs(t, <-claimResult, context.Canceled)
		}
	}
	killNodes(t, cluster, victims)
	require.NoError(t, holder.Rollback(ctx))
	require.NoError(t, <-claimResult, "the claim of a job that needs no unavailable shard")
	require.Equal(t, healthyID, claimedID)

	attemptCount := queue.ClaimAttemptCount()
	idleCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, err = queue.WaitAndClaim(idleCtx, client, tenant, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Less(t, queue.ClaimAttemptCount()-attemptCount, int64(20), "the undecided claim keeps a worker busy")

	for _, index := range victims {
		require.NoError(t, cluster.Restart(index))
	}
	claimedID, err = claimJob(ctx)
	require.NoError(t, err, "the claim of the first job, which has only one attempt")
	require.Equal(t, strandedID, claimedID)
}
