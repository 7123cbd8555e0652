package jobqueue

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/queue/layout"
)

// A lease starts before its commit, which may wait for any time. WaitAndClaim then renews it, and releases the jobs for
// which that fails. RequeueStalled cannot tell such a job from one that crashed its worker, so only the claimer can uncount the attempt.

// repeatDelay separates the attempts of a release or an Abort that has failed.
const repeatDelay = 500 * time.Millisecond

// renewAgedLeases returns those of claimed that it can give at least half of LeaseDuration from now, and releases the others.
func (c *claimCall) renewAgedLeases(ctx context.Context, claimed []ClaimedJob) []ClaimedJob {
	// RequeueStalled compares wall clocks, so Round removes the monotonic reading.
	isAged := func(job ClaimedJob) bool {
		return time.Until(job.Lease.Expiry.Round(0)) < c.queue.config.LeaseDuration/2
	}
	for slices.ContainsFunc(claimed, isAged) {
		startedAt := time.Now()
		renewed, omitted := c.commitRenewal(ctx, claimed)
		c.startReleases(omitted...)
		if claimed = renewed; len(claimed) == 0 {
			startedAt = c.claimedAt // A claim follows, which may be slower than a renewal.
		}
		c.commitAllowance = 2 * time.Since(startedAt)
	}
	return claimed
}

// commitRenewal omits the jobs that are overdue or have lost their leases, and all if it fails.
func (c *claimCall) commitRenewal(ctx context.Context, claimed []ClaimedJob) (renewed, omitted []ClaimedJob) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(coordinator.RequestTimeout, cancel).Stop() // An unavailable shard of one job must not block the worker.
	keys := make([][]byte, len(claimed))
	for index, job := range claimed {
		keys[index] = c.queue.keys.AppendLease(nil, job.Job.ID[:])
	}
	err := c.client.Update(ctx, func(txn *primakv.Txn) error {
		c.queue.claimAttemptCount.Add(1)
		renewed, omitted = nil, nil
		values, err := txn.BatchGet(ctx, keys)
		for index := 0; index < len(claimed) && err == nil; index++ {
			job, now := claimed[index], time.Now()
			if stored, lossErr := checkLease(job.Lease, values[index]); lossErr != nil || job.Job.isOverdueAt(now) {
				omitted = append(omitted, job)
			} else {
				job.Lease, err = c.queue.renewLease(ctx, txn, stored, values[index], now.Add(c.commitAllowance))
				renewed = append(renewed, job)
			}
		}
		return err
	})
	if err != nil {
		return nil, claimed
	}
	return renewed, omitted
}

// startReleases commits releaseJob at most once for each job, through any outage, unless the client is closed. Each
// job has its own transaction, so that it waits for no shard of another.
func (c *claimCall) startReleases(claimed ...ClaimedJob) {
	for _, job := range claimed {
		c.releases.Go(func() {
			for !c.commitRelease(job) {
				time.Sleep(repeatDelay)
			}
		})
	}
}

// commitRelease returns false if it has certainly written nothing, and a later call may succeed.
func (c *claimCall) commitRelease(claimed ClaimedJob) (isFinal bool) {
	ctx := context.Background()
	err := c.client.Update(ctx, func(txn *primakv.Txn) error { return c.queue.releaseJob(ctx, txn, claimed, time.Now()) })
	if unknown, ok := errors.AsType[*primakv.OutcomeUnknownError](err); ok {
		return settleTxn(c.client, unknown.ID) != primakv.Aborted
	}
	finalErrors := []error{nil, primakv.ErrClosed, primakv.ErrTxnTooOld, primakv.ErrTooLarge, ErrCorrupt}
	return slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) })
}

// settleTxn aborts the transaction id unless it has committed. It returns neither state if client is closed.
func settleTxn(client claimClient, id primakv.TxnID) primakv.State {
	for ; ; time.Sleep(repeatDelay) {
		outcome, err := client.Abort(context.Background(), id)
		if errors.Is(err, primakv.ErrTxnCommitted) {
			return primakv.Committed
		}
		if outcome.State == primakv.Aborted || !errors.Is(err, primakv.ErrUnavailable) && !errors.Is(err, primakv.ErrOverloaded) {
			return outcome.State
		}
	}
}

// releaseJob uncounts the attempt of claimed, which no worker has received. It makes the job Ready if claimed still holds
// the lease, or if the job has since run out of attempts. Job.countClaims stays the same, so no fencing token repeats.
func (q *Queue) releaseJob(ctx context.Context, txn Txn, claimed ClaimedJob, now time.Time) error {
	id := claimed.Job.ID
	values, err := txn.BatchGet(ctx, [][]byte{q.keys.AppendJob(nil, id[:]), q.keys.AppendLease(nil, id[:])})
	if err != nil || values[0] == nil {
		return err
	}
	stored, err := decodeJob(id, values[0])
	if err != nil || !stored.canDescendFrom(claimed.Job) {
		return err
	}
	job := stored
	job.Attempt, job.UncountedClaims = job.Attempt-1, job.UncountedClaims+1
	if lease, lossErr := checkLease(claimed.Lease, values[1]); lossErr == nil {
		job = requeueOrExpire(job, now, 0)
		job.ReadyAt = stored.ReadyAt // The job keeps its position.
		return q.endAttempt(ctx, txn, job, q.locateSharedEntry(lease.Entry()))
	}
	if job.State == Dead && !stored.canRunAt(now) && job.canRunAt(now) {
		job.State, job.EndedAt = Ready, time.Time{}
		return q.putJob(ctx, txn, job, q.locateSharedEntry(stored.Entry()), job.Entry())
	}
	return txn.Put(q.keys.AppendJob(nil, id[:]), layout.AppendJob(nil, layout.Job(job)))
}

// canDescendFrom is false if j is evidently another job, which has reused the ID of claimed after its deletion.
func (j Job) canDescendFrom(claimed Job) bool {
	return j.Attempt > 0 && j.countClaims() >= claimed.countClaims() && j.Tenant == claimed.Tenant &&
		j.MaxAttempts == claimed.MaxAttempts && j.Deadline.Equal(claimed.Deadline) && bytes.Equal(j.Payload, claimed.Payload)
}
