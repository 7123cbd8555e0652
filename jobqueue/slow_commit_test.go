package jobqueue

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
)

const testTenant = "tenant"

// startQueueWithJobs returns a queue with jobCount due jobs of testTenant.
func startQueueWithJobs(t *testing.T, leaseDuration time.Duration, jobCount int) (*Queue, *primakv.Client) {
	client := primakvtest.StartCluster(t)
	queue, err := New(Config{LeaseDuration: leaseDuration})
	require.NoError(t, err)
	require.NoError(t, client.Update(t.Context(), func(txn *primakv.Txn) (err error) {
		for index := 0; index < jobCount && err == nil; index++ {
			_, err = queue.Enqueue(t.Context(), txn, Job{ID: NewID(), Tenant: testTenant})
		}
		return err
	}))
	_, err = queue.waitForJob(t.Context(), client, testTenant)
	require.NoError(t, err)
	return queue, client
}

func TestWaitAndClaimRenewsALeaseThatItsCommitHasUsedUp(t *testing.T) {
	const leaseDuration, lockDuration = time.Second, 1500 * time.Millisecond
	queue, client := startQueueWithJobs(t, leaseDuration, 2)
	ctx := t.Context()
	// Only the commit of a claim needs the counter.
	holder, err := client.Begin(ctx, primakv.WithLockTTL(time.Minute))
	require.NoError(t, err)
	require.NoError(t, holder.Delete(queue.appendCounterKey(nil, Running, testTenant, 0)))
	_, err = holder.Prepare(ctx)
	require.NoError(t, err)
	unlockAt, rollbackResult := time.Now().Add(lockDuration), make(chan error, 1)
	time.AfterFunc(lockDuration, func() { rollbackResult <- holder.Rollback(ctx) })

	claimed, err := queue.WaitAndClaim(ctx, client, testTenant, 2)
	require.NoError(t, err)
	require.NoError(t, <-rollbackResult)
	require.Len(t, claimed, 2)
	for _, c := range claimed {
		require.GreaterOrEqual(t, c.Lease.Expiry.Sub(unlockAt), leaseDuration/2, "the rest of the lease after the commit")
		require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) error {
			_, err := queue.CompleteIf(ctx, txn, c, time.Now())
			return err
		}), "the returned lease is the stored one")
	}
}

func TestWaitAndClaimEndsWithALeaseDurationBelowItsCommitLatency(t *testing.T) {
	queue, client := startQueueWithJobs(t, time.Nanosecond, 1)
	claimed, err := queue.WaitAndClaim(t.Context(), client, testTenant, 1)
	require.NoError(t, err)
	require.Len(t, claimed, 1)
}

func TestRenewalOmitsARevokedLease(t *testing.T) {
	queue, client := startQueueWithJobs(t, time.Hour, 2)
	ctx := t.Context()
	claimed, err := queue.WaitAndClaim(ctx, client, testTenant, 2)
	require.NoError(t, err)
	var revoked Lease
	require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) (err error) {
		_, revoked, err = queue.RequeueStalled(ctx, txn, queue.LocateEntry(claimed[0].Lease.Entry()), time.Now().Add(2*time.Hour))
		return err
	}))
	claimed[0].Lease.Expiry = time.Now()

	renewed := queue.renewAgedLeases(ctx, workerGroup{client, testTenant}, claimed)
	require.Len(t, renewed, 1)
	require.NotEqual(t, revoked.JobID, renewed[0].Job.ID)
}

// interruptedClient commits, and then fails as an Update does that an outage has kept from learning that.
type interruptedClient struct{ *primakv.Client }

func (c interruptedClient) Update(ctx context.Context, body func(*primakv.Txn) error, options ...primakv.TxnOption) error {
	unknown := new(primakv.OutcomeUnknownError)
	if err := c.Client.Update(ctx, func(txn *primakv.Txn) error {
		defer func() { unknown.ID = txn.ID() }()
		return body(txn)
	}, options...); err != nil {
		return err
	}
	return errors.Join(unknown, context.Canceled)
}

func TestWaitingWorkersGetTheJobsOfAClaimThatCommittedLate(t *testing.T) {
	const jobCount = 2
	queue, client := startQueueWithJobs(t, time.Hour, jobCount)
	interrupted := workerGroup{interruptedClient{client}, testTenant}
	claimed, err := queue.commitClaim(t.Context(), interrupted.client, testTenant, 0, jobCount)
	require.NoError(t, err)
	require.Empty(t, claimed)
	require.Eventually(t, func() bool { return queue.lateClaims.hasJobs(interrupted) }, time.Minute, time.Millisecond)

	results := make(chan []ClaimedJob, jobCount)
	for range jobCount {
		go func() {
			claimed, _ := queue.WaitAndClaim(t.Context(), client, testTenant, 1)
			results <- claimed
		}()
	}
	require.Eventually(t, func() bool { return queue.CountWaitingWorkers() == jobCount }, time.Minute, time.Millisecond)
	lateJobs := queue.lateClaims.takeJobs(interrupted, jobCount)
	queue.lateClaims.addJobs(workerGroup{client, testTenant}, lateJobs)
	require.ElementsMatch(t, [][]ClaimedJob{lateJobs[:1], lateJobs[1:]}, [][]ClaimedJob{<-results, <-results})
}

// requireDeadJob waits for the transaction of expireOverdueJobs. Nothing calls RequeueStalled.
func requireDeadJob(t *testing.T, queue *Queue, client *primakv.Client, id ID) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*renewalTimeout)
	defer cancel()
	for job := (Job{}); job.State != Dead; time.Sleep(time.Millisecond) {
		require.NoError(t, client.View(ctx, func(txn *primakv.Txn) (err error) {
			job, err = queue.GetJob(ctx, txn, id)
			return err
		}), "the job is %v", job.State)
	}
}

func TestBlockedExpiryDoesNotDelayTheOtherJobsOfItsBatch(t *testing.T) {
	queue, client := startQueueWithJobs(t, time.Hour, 2)
	ctx := t.Context()
	claimed, err := queue.commitClaim(ctx, client, testTenant, 0, 2)
	require.NoError(t, err)
	require.Len(t, claimed, 2)
	claimed[0].Job.Deadline = time.Now().Add(-time.Nanosecond)
	queue.lateClaims.addJobs(workerGroup{client, testTenant}, claimed)
	holder, err := client.Begin(ctx, primakv.WithLockTTL(time.Minute))
	require.NoError(t, err)
	require.NoError(t, holder.Delete(queue.appendRecordKey(nil, kindLease, claimed[0].Job.ID[:])))
	_, err = holder.Prepare(ctx)
	require.NoError(t, err)

	returned, err := queue.WaitAndClaim(ctx, client, testTenant, 2)
	require.NoError(t, err)
	require.Equal(t, claimed[1:], returned)
	require.NoError(t, holder.Rollback(ctx))
	requireDeadJob(t, queue, client, claimed[0].Job.ID) // An expiry that had timed out first would leave it Running.
}

func TestRenewalExpiresAnOverdueJob(t *testing.T) {
	queue, client := startQueueWithJobs(t, time.Hour, 2)
	claimed, err := queue.commitClaim(t.Context(), client, testTenant, 0, 2)
	require.NoError(t, err)
	require.Len(t, claimed, 2)
	overdueID, runnableID := claimed[0].Job.ID, claimed[1].Job.ID
	claimed[0].Job.Deadline = time.Now().Add(-time.Nanosecond)
	queue.config.LeaseDuration *= 3 // Less than half of it remains of each lease.
	renewed := queue.renewAgedLeases(t.Context(), workerGroup{client, testTenant}, claimed)
	require.Len(t, renewed, 1)
	require.Equal(t, runnableID, renewed[0].Job.ID)
	requireDeadJob(t, queue, client, overdueID)
}

func TestWaitAndClaimExpiresTheOverdueJobOfALateClaim(t *testing.T) {
	for name, leaseDuration := range map[string]time.Duration{"expired lease": time.Minute, "valid lease": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			queue, client := startQueueWithJobs(t, leaseDuration, 1)
			ctx, claimTime := t.Context(), time.Now().Add(-time.Hour)
			overdue := Job{ID: NewID(), Tenant: testTenant, ReadyAt: claimTime, Deadline: claimTime.Add(time.Minute)}
			runnable := Job{ID: NewID(), Tenant: testTenant, ReadyAt: claimTime, MaxAttempts: 1}
			require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) error {
				_, overdueErr := queue.Enqueue(ctx, txn, overdue)
				_, runnableErr := queue.Enqueue(ctx, txn, runnable)
				return errors.Join(overdueErr, runnableErr)
			}))
			var lateJobs []ClaimedJob
			require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) (err error) {
				lateJobs, err = queue.ClaimBatch(ctx, txn, testTenant, 0, claimTime, 2)
				return err
			}))
			require.Len(t, lateJobs, 2)
			queue.lateClaims.addJobs(workerGroup{client, testTenant}, lateJobs)

			claimed, err := queue.WaitAndClaim(ctx, client, testTenant, 2)
			require.NoError(t, err)
			require.Len(t, claimed, 1)
			require.Equal(t, runnable.ID, claimed[0].Job.ID)
			requireDeadJob(t, queue, client, overdue.ID)
		})
	}
}

// A worker behind a backlog claims each job just before its deadline.
func TestClaimKeepsTheJobsWhoseDeadlinePassesDuringItsCommit(t *testing.T) {
	queue, client := startQueueWithJobs(t, time.Hour, 2)
	claimed, err := queue.commitClaim(t.Context(), client, testTenant, 0, 2)
	require.NoError(t, err)
	require.Len(t, claimed, 2)
	claimed[0].Job.Deadline = time.Now().Add(-time.Nanosecond)
	require.Len(t, queue.renewAgedLeases(t.Context(), workerGroup{client, testTenant}, claimed), 2)
}

func TestLateClaimsStayWithinTheSizeOfABatch(t *testing.T) {
	const jobCount = 12
	queue, client := startQueueWithJobs(t, time.Hour, 1)
	ctx := t.Context()
	for range jobCount - 1 {
		require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) error {
			_, err := queue.Enqueue(ctx, txn, Job{ID: NewID(), Tenant: testTenant, Payload: make([]byte, 1000<<10)})
			return err
		}))
	}
	var batches [][]ClaimedJob
	for claimedCount := 0; claimedCount < jobCount; {
		claimed, err := queue.WaitAndClaim(ctx, client, testTenant, MaxBatchSize)
		require.NoError(t, err)
		batches, claimedCount = append(batches, claimed), claimedCount+len(claimed)
	}
	for _, batch := range batches {
		queue.lateClaims.addJobs(workerGroup{client, testTenant}, batch)
	}
	for completedCount := 0; completedCount < jobCount; {
		claimed, err := queue.WaitAndClaim(ctx, client, testTenant, MaxBatchSize)
		require.NoError(t, err)
		require.NoError(t, client.Update(ctx, func(txn *primakv.Txn) (err error) {
			for index := 0; index < len(claimed) && err == nil; index++ {
				_, err = queue.CompleteIf(ctx, txn, claimed[index], time.Now())
			}
			return err
		}), "CompleteIf of a batch of %d jobs", len(claimed))
		completedCount += len(claimed)
	}
}
