package jobqueue

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/queue/layout"
)

// A lease starts before its commit, which may wait for any time. A claimCall then renews it, and releases the jobs for
// which that fails. RequeueStalled cannot tell such a job from one that crashed its worker, so only the claimer can uncount the attempt.

// repeatDelay separates the attempts of a release or an Abort that has failed.
const repeatDelay = 500 * time.Millisecond

// renewAgedLeases returns those of claimed that it can give at least half of LeaseDuration from now, and releases the others.
func (c *claimCall) renewAgedLeases(ctx context.Context, claimed []ClaimedJob) []ClaimedJob {
	// RequeueStalled compares wall clocks, so Round removes the monotonic reading.
	isAged := func(job ClaimedJob) bool {
		return job.Lease.Expiry.Round(0).Sub(c.queue.config.Now()) < c.getLeaseDuration()/2
	}
	for slices.ContainsFunc(claimed, isAged) {
		startedAt := time.Now()
		renewed, omitted := c.commitRenewal(ctx, claimed)
		c.keepsLeases.Store(len(renewed) > 0)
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
			job, now := claimed[index], c.queue.config.Now()
			if stored, lossErr := checkLease(job.Lease, values[index]); lossErr != nil || job.Job.isOverdueAt(now) {
				omitted = append(omitted, job)
			} else {
				job.Lease, err = c.queue.renewLease(ctx, txn, stored, values[index], now.Add(c.getLeaseDuration()+c.commitAllowance))
				renewed = append(renewed, job)
			}
		}
		return err
	}, highPriority)
	if err != nil {
		return nil, claimed
	}
	return renewed, omitted
}

// ReleaseClaim undoes claimed, a result of ClaimJobs with options that no worker has received. The attempts do not count, even
// if their leases were revoked meanwhile. It has no effect once a repetition of options.RequestID has returned the jobs.
// After the end of ctx, it continues in the background.
func (q *Queue) ReleaseClaim(ctx context.Context, client *primakv.Client, options ClaimOptions, claimed []ClaimedJob) error {
	call := &claimCall{queue: q, client: client, options: options}
	allowClose := (*internalclient.Client)(client).DelayClose(func() {})
	call.startReleases(claimed...)
	select {
	case <-call.afterReleases(allowClose):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// afterReleases calls callback once all releases have ended, and then closes its result.
func (c *claimCall) afterReleases(callback func()) <-chan struct{} {
	ended := make(chan struct{})
	finish := func() {
		c.releases.Wait()
		callback()
		close(ended)
	}
	if c.hasReleases.Load() {
		go finish()
	} else {
		finish()
	}
	return ended
}

// startBackground runs release in a goroutine for which afterReleases waits.
func (c *claimCall) startBackground(release func()) {
	c.hasReleases.Store(true)
	c.releases.Go(release)
}

// releaseUnknown releases leased if the transaction id, whose outcome is unknown, has committed. id may be nil.
func (c *claimCall) releaseUnknown(id *primakv.TxnID, leased []ClaimedJob) {
	if id != nil {
		c.startBackground(func() {
			if settleTxn(c.client, *id) == primakv.Committed {
				c.startReleases(leased...)
			}
		})
	}
}

// startReleases commits releaseJob for each job, through any outage, unless the client is closed. Each
// job has its own transaction, so that it waits for no shard of another.
func (c *claimCall) startReleases(claimed ...ClaimedJob) {
	for _, job := range claimed {
		c.startBackground(func() {
			for !c.commitRelease(job) {
				time.Sleep(repeatDelay)
			}
		})
	}
}

// commitRelease returns false if a later call may succeed.
func (c *claimCall) commitRelease(claimed ClaimedJob) (isFinal bool) {
	ctx := context.Background()
	err := c.client.Update(ctx, func(txn *primakv.Txn) error {
		record, exists, err := c.readRecord(ctx, txn)
		if err != nil || record.IsRepeated {
			return err // Another call may have delivered the job.
		}
		isOfRecord := func(lease layout.Lease) bool { return lease.Token == claimed.Lease.Token }
		if exists && !record.IsReleased && !c.keepsLeases.Load() && slices.ContainsFunc(record.Leases, isOfRecord) {
			record.IsReleased = true
			if err := txn.Put(c.queue.keys.ClaimRecord(c.getRecordID()), layout.EncodeClaimRecord(record)); err != nil {
				return err
			}
		}
		return c.queue.releaseJob(ctx, txn, claimed, c.queue.config.Now())
	}, highPriority)
	if unknown, ok := errors.AsType[*primakv.OutcomeUnknownError](err); ok && settleTxn(c.client, unknown.ID) == primakv.Committed {
		return true
	}
	finalErrors := []error{nil, primakv.ErrClosed, primakv.ErrTooLarge, ErrCorrupt}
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

// releaseJob is uncountAttempt for claimed, unless another job has its ID by now.
func (q *Queue) releaseJob(ctx context.Context, txn Txn, claimed ClaimedJob, now time.Time) error {
	values, err := txn.BatchGet(ctx, q.listJobKeys(claimed.Job.ID))
	if err != nil || values[0] == nil {
		return err
	}
	stored, err := decodeJob(claimed.Job.ID, values[0])
	if err == nil && stored.canDescendFrom(claimed.Job) {
		_, err = q.uncountAttempt(ctx, txn, stored, values[1], claimed.Lease, now)
	}
	return err
}

// uncountAttempt undoes the attempt of released, which no worker has started. It is idempotent. It makes the job Ready if
// released is still its lease, or if it has since run out of attempts. Job.countClaims stays the same.
func (q *Queue) uncountAttempt(ctx context.Context, txn Txn, stored Job, leaseValue []byte, released Lease, now time.Time) (Job, error) {
	isEndedBy := func(kind OperationKind) bool { return slices.Contains(stored.Receipts, released.getReceipt(kind)) }
	if stored.Attempt == 0 || stored.isRedrivenAfter(released) || isEndedBy(OperationRelease) || isEndedBy(OperationComplete) || isEndedBy(OperationRetry) {
		return stored, nil
	}
	job := stored.withReceipt(released.getReceipt(OperationRelease))
	job.Attempt, job.UncountedClaims = job.Attempt-1, job.UncountedClaims+1
	if lease, lossErr := checkLease(released, leaseValue); lossErr == nil {
		job = requeueOrExpire(job, now, 0)
		job.ReadyAt = stored.ReadyAt // The job keeps its position.
		return job, q.endAttempt(ctx, txn, job, q.locateSharedEntry(lease.Entry()))
	}
	if job.State == Dead && !job.IsCancelled && !stored.canRunAt(now) && job.canRunAt(now) {
		job.State, job.EndedAt = Ready, time.Time{}
		return job, q.putJob(ctx, txn, job, q.locateSharedEntry(stored.Entry()), job.Entry())
	}
	return job, txn.Put(q.keys.AppendJob(nil, job.ID[:]), layout.AppendJob(nil, layout.Job(job)))
}

// canDescendFrom is false if j is evidently another job, which has reused the ID of claimed after its deletion.
func (j Job) canDescendFrom(claimed Job) bool {
	return j.countClaims() >= claimed.countClaims() && j.Tenant == claimed.Tenant &&
		j.MaxAttempts == claimed.MaxAttempts && j.Deadline.Equal(claimed.Deadline) && bytes.Equal(j.Payload, claimed.Payload)
}
