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
		// The second bound keeps one pause of this process from lengthening the next leases by twice its duration.
		c.commitAllowance = min(2*time.Since(startedAt), 2*c.commitAllowance+c.queue.config.LeaseDuration)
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

// startReleases is startReleasesAfter for the latest claim, which has committed.
func (c *claimCall) startReleases(claimed ...ClaimedJob) {
	c.startReleasesAfter(primakv.Committed, claimed, c.sequences)
}

// startReleasesAfter commits releaseJob for each job, through any outage, also after a Close of the client. Each
// job has its own transaction, so that it waits for no shard of another. outcome is that of the claim, as far as it is known.
func (c *claimCall) startReleasesAfter(outcome primakv.State, claimed []ClaimedJob, sequences map[ID]time.Time) {
	for _, job := range claimed {
		c.releases.Go(func() {
			for !c.commitRelease(job, sequences[job.Job.ID], outcome) {
				time.Sleep(repeatDelay)
			}
		})
	}
}

// commitRelease returns false if it may have written nothing, and a later call may succeed.
func (c *claimCall) commitRelease(claimed ClaimedJob, sequence time.Time, outcome primakv.State) (isFinal bool) {
	ctx := context.Background()
	err := c.callOpenClient(func(client claimClient) error {
		return client.Update(ctx, func(txn *primakv.Txn) error {
			return c.queue.releaseJob(ctx, txn, claimed, sequence, outcome, time.Now())
		})
	})
	if unknown, ok := errors.AsType[*primakv.OutcomeUnknownError](err); ok {
		return c.settleTxn(unknown.ID) == primakv.Committed
	}
	finalErrors := []error{nil, primakv.ErrClosed, primakv.ErrTooLarge, ErrCorrupt}
	return slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) })
}

// callOpenClient runs call, which must be idempotent, on c.client. Once that is closed, it uses the successor of c.delayedClient.
func (c *claimCall) callOpenClient(call func(claimClient) error) error {
	if err := call(c.client); !errors.Is(err, primakv.ErrClosed) || c.delayedClient == nil {
		return err
	}
	successor, err := c.delayedClient.GetSuccessor()
	if err != nil {
		return err
	}
	return call((*primakv.Client)(successor))
}

// settleTxn aborts the transaction id unless it has committed. It returns neither state if the outcome has expired.
func (c *claimCall) settleTxn(id primakv.TxnID) primakv.State {
	for ; ; time.Sleep(repeatDelay) {
		var outcome primakv.Outcome
		err := c.callOpenClient(func(client claimClient) (err error) {
			outcome, err = client.Abort(context.Background(), id)
			return err
		})
		if errors.Is(err, primakv.ErrTxnCommitted) {
			return primakv.Committed
		}
		if outcome.State == primakv.Aborted || !errors.Is(err, primakv.ErrUnavailable) && !errors.Is(err, primakv.ErrOverloaded) {
			return outcome.State
		}
	}
}

// releaseJob uncounts the attempt of claimed, which no worker has received. It makes the job Ready if claimed still holds
// the lease, or if the job has since run out of attempts. It is idempotent, and ignores a claim that has not committed,
// because it removes the token of claimed from the lease or from the revocation list. sequence is that of the claimed entry.
func (q *Queue) releaseJob(ctx context.Context, txn Txn, claimed ClaimedJob, sequence time.Time, outcome primakv.State, now time.Time) error {
	id := claimed.Job.ID
	values, err := txn.BatchGet(ctx, [][]byte{q.keys.AppendJob(nil, id[:]), q.keys.AppendLease(nil, id[:])})
	if err != nil || values[0] == nil {
		return err
	}
	stored, err := decodeJob(id, values[0])
	if err != nil || !stored.canDescendFrom(claimed.Job) {
		return err
	}
	job := stored.uncountAttempt()
	putRecord := func() error {
		return txn.Put(q.keys.AppendJob(nil, id[:]), layout.AppendJob(nil, layout.Job(job)))
	}
	moveJob := func(from Entry) error {
		if err := putRecord(); err != nil {
			return err
		}
		return q.moveEntryWithSequence(ctx, txn, q.locateSharedEntry(from), job.Entry(), len(job.Payload), sequence)
	}
	if lease, lossErr := checkLease(claimed.Lease, values[1]); lossErr == nil && stored.State == Running {
		job = requeueOrExpire(job, now, 0)
		job.ReadyAt = stored.ReadyAt // The job keeps its position.
		if err := moveJob(lease.Entry()); err != nil {
			return err
		}
		return txn.Delete(q.keys.AppendLease(nil, id[:]))
	}
	tokens, err := q.readRevocations(ctx, txn, id)
	index := slices.Index(tokens, claimed.Lease.Token)
	switch {
	case err != nil:
		return err
	case index >= 0:
		if err := q.putRevocations(ctx, txn, id, slices.Delete(tokens, index, index+1)); err != nil {
			return err
		}
	case outcome != primakv.Committed || len(tokens) > 0 || !stored.isExpiredByRevocationOf(claimed.Job):
		return nil
	}
	if job.State == Dead && !stored.canRunAt(now) && job.canRunAt(now) && job.canRunAt(job.ReadyAt) {
		job.State, job.EndedAt = Ready, time.Time{}
		return moveJob(stored.Entry())
	}
	return putRecord()
}

// uncountAttempt keeps countClaims the same, so no fencing token repeats. A payload that only an earlier version
// accepted leaves no space for UncountedClaims, so that job gets a further attempt instead.
func (j Job) uncountAttempt() Job {
	if len(j.Payload) <= layout.MaxPayloadSize(j.Tenant) {
		j.Attempt, j.UncountedClaims = j.Attempt-1, j.UncountedClaims+1
	} else if j.MaxAttempts > 0 {
		j.MaxAttempts++
	}
	return j
}

// canDescendFrom is false if j is evidently another job, which has reused the ID of claimed. The revocation list of
// claimed may have outlived a deletion by an earlier version, or a recovery with data loss.
func (j Job) canDescendFrom(claimed Job) bool {
	return j.Attempt > 0 && j.countClaims() >= claimed.countClaims() && j.Tenant == claimed.Tenant &&
		j.MaxAttempts >= claimed.MaxAttempts && j.Deadline.Equal(claimed.Deadline) && bytes.Equal(j.Payload, claimed.Payload)
}

// isExpiredByRevocationOf recognizes what the RequeueStalled of an earlier version, which writes no revocation list,
// makes of claimed in its last attempt. A new job with the same ID and no such list expires only with a new ReadyAt.
// The claim must have committed, or the same record may be the result of another worker's attempt.
func (j Job) isExpiredByRevocationOf(claimed Job) bool {
	return j.State == Dead && j.countClaims() == claimed.countClaims() && j.Attempt == claimed.Attempt &&
		j.MaxAttempts == claimed.MaxAttempts && j.ReadyAt.Equal(claimed.ReadyAt)
}
