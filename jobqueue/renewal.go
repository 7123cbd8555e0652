package jobqueue

import (
	"context"
	"slices"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

// renewalTimeout bounds one renewal, so that an unavailable shard of its jobs does not block the worker.
const renewalTimeout = 2 * coordinator.RequestTimeout

// outagePollInterval separates the checks of addJobsAfterOutage, which send no request.
const outagePollInterval = 250 * time.Millisecond

// renewAgedLeases returns those of claimed that it can give at least half of LeaseDuration from now. A lease starts
// before its commit, which may wait for any time. The jobs of a failed renewal are left to RequeueStalled, or to another call
// if callerCtx has ended. Another call also gets the jobs that need an unavailable shard, once that answers.
// A renewal repeats a claim, so it expires the jobs that have become overdue.
func (q *Queue) renewAgedLeases(callerCtx context.Context, group workerGroup, claimed []ClaimedJob) []ClaimedJob {
	ctx, cancel := addGracePeriod(callerCtx)
	defer cancel()
	// RequeueStalled compares wall clocks, so Round removes the monotonic reading.
	isAged := func(c ClaimedJob) bool { return time.Until(c.Lease.Expiry.Round(0)) < q.config.LeaseDuration/2 }
	for commitAllowance := time.Duration(0); slices.ContainsFunc(claimed, isAged); {
		if callerCtx.Err() != nil {
			q.lateClaims.addJobs(group, claimed)
			return nil
		}
		if claimed = q.expireOverdueJobs(group, claimed); len(claimed) == 0 {
			return nil
		}
		start := time.Now()
		if renewed, err := q.commitRenewal(ctx, group, claimed, commitAllowance); err == nil {
			// Without the allowance, the loop would not end if every commit takes over half of LeaseDuration.
			claimed, commitAllowance = renewed, 2*time.Since(start)
		} else if callerCtx.Err() == nil {
			return nil
		}
	}
	return claimed
}

// withRenewalTimeout sets no deadline, with which a loaded client would refuse the transaction.
func withRenewalTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(renewalTimeout, cancel)
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// expireOverdueJobs returns the jobs of claimed that are not overdue. The others become Dead in the
// background, so that their shards do not delay the batch.
func (q *Queue) expireOverdueJobs(group workerGroup, claimed []ClaimedJob) (runnable []ClaimedJob) {
	var overdue []ClaimedJob
	now := time.Now()
	for _, c := range claimed {
		if c.Job.isOverdueAt(now) {
			overdue = append(overdue, c)
		} else {
			runnable = append(runnable, c)
		}
	}
	if len(overdue) > 0 {
		go q.commitExpiry(group.client, overdue, now)
	}
	return runnable
}

// commitExpiry leaves the jobs to RequeueStalled if it fails.
func (q *Queue) commitExpiry(client claimClient, overdue []ClaimedJob, now time.Time) {
	ctx, cancel := withRenewalTimeout(context.Background())
	defer cancel()
	keys := make([][]byte, len(overdue))
	for index, c := range overdue {
		keys[index] = q.appendRecordKey(nil, kindLease, c.Job.ID[:])
	}
	_ = client.Update(ctx, func(txn *primakv.Txn) error {
		q.claimAttemptCount.Add(1)
		values, err := txn.BatchGet(ctx, keys)
		for index := 0; index < len(overdue) && err == nil; index++ {
			if stored, lossErr := checkLease(overdue[index].Lease, values[index]); lossErr == nil {
				err = q.endAttempt(ctx, txn, requeueOrExpire(overdue[index].Job, now, 0), q.locateLease(stored))
			}
		}
		return err
	})
}

// commitRenewal omits the jobs whose leases are lost or need an unavailable shard. The others expire after commitAllowance plus LeaseDuration.
func (q *Queue) commitRenewal(ctx context.Context, group workerGroup, claimed []ClaimedJob, commitAllowance time.Duration) (renewed []ClaimedJob, err error) {
	ctx, cancel := withRenewalTimeout(ctx)
	defer cancel()
	var cluster *client.Client
	var available, unavailable []ClaimedJob
	err = group.client.Update(ctx, func(txn *primakv.Txn) error {
		q.claimAttemptCount.Add(1)
		cluster = getClientTxn(txn).GetClient()
		available, unavailable = q.splitByAvailability(cluster, claimed)
		keys := make([][]byte, len(available))
		for index, c := range available {
			keys[index] = q.appendRecordKey(nil, kindLease, c.Job.ID[:])
			getClientTxn(txn).CheckShardsOnFailure(slices.Values(q.listRenewalKeys(c.Lease)))
		}
		values, err := txn.BatchGet(ctx, keys)
		if err != nil {
			return err
		}
		renewed = nil
		for index, c := range available {
			if stored, lossErr := checkLease(c.Lease, values[index]); lossErr == nil {
				if c.Lease, err = q.renewLease(ctx, txn, stored, values[index], time.Now().Add(commitAllowance)); err != nil {
					return err
				}
				renewed = append(renewed, c)
			}
		}
		return nil
	})
	if err == nil && len(unavailable) > 0 {
		go q.addJobsAfterOutage(cluster, group, unavailable)
	}
	return renewed, err
}

// listRenewalKeys returns a key of each shard that the renewal of lease writes.
func (q *Queue) listRenewalKeys(lease Lease) [][]byte {
	return [][]byte{q.appendRecordKey(nil, kindLease, lease.JobID[:]), q.appendEntryKey(nil, lease.Entry())}
}

// splitByAvailability separates the jobs whose renewal needs a shard that cluster has found unavailable.
func (q *Queue) splitByAvailability(cluster *client.Client, claimed []ClaimedJob) (available, unavailable []ClaimedJob) {
	for _, c := range claimed {
		if slices.ContainsFunc(q.listRenewalKeys(c.Lease), cluster.IsUnavailable) {
			unavailable = append(unavailable, c)
		} else {
			available = append(available, c)
		}
	}
	return available, unavailable
}

// addJobsAfterOutage makes each job of unavailable a late claim once its shards answer, or cluster is closed.
func (q *Queue) addJobsAfterOutage(cluster *client.Client, group workerGroup, unavailable []ClaimedJob) {
	for len(unavailable) > 0 {
		time.Sleep(outagePollInterval)
		var available []ClaimedJob
		available, unavailable = q.splitByAvailability(cluster, unavailable)
		q.lateClaims.addJobs(group, available)
	}
}
