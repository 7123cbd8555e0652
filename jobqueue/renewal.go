package jobqueue

import (
	"context"
	"slices"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
)

// renewalTimeout bounds one renewal, so that an unavailable shard of its jobs does not block the worker.
const renewalTimeout = 2 * coordinator.RequestTimeout

// renewAgedLeases returns those of claimed that it can give at least half of LeaseDuration from now. A lease starts
// before its commit, which may wait for any time. The jobs of a failed renewal are left to RequeueStalled, or to another call
// if callerCtx has ended.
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
		start := time.Now()
		if renewed, err := q.commitRenewal(ctx, group.client, claimed, commitAllowance); err == nil {
			// Without the allowance, the loop would not end if every commit takes over half of LeaseDuration.
			claimed, commitAllowance = renewed, 2*time.Since(start)
		} else if callerCtx.Err() == nil {
			return nil
		}
	}
	return claimed
}

// commitRenewal omits the jobs whose leases are lost. The others expire after commitAllowance plus LeaseDuration.
func (q *Queue) commitRenewal(ctx context.Context, client claimClient, claimed []ClaimedJob, commitAllowance time.Duration) (renewed []ClaimedJob, err error) {
	ctx, cancel := context.WithCancel(ctx) // With a deadline, a loaded client would refuse the transaction.
	defer cancel()
	defer time.AfterFunc(renewalTimeout, cancel).Stop()
	keys := make([][]byte, len(claimed))
	for index, c := range claimed {
		keys[index] = q.appendRecordKey(nil, kindLease, c.Job.ID[:])
	}
	err = client.Update(ctx, func(txn *primakv.Txn) error {
		q.claimAttemptCount.Add(1)
		values, err := txn.BatchGet(ctx, keys)
		if err != nil {
			return err
		}
		renewed = nil
		for index, c := range claimed {
			if stored, lossErr := checkLease(c.Lease, values[index]); lossErr == nil {
				if c.Lease, err = q.renewLease(ctx, txn, stored, values[index], time.Now().Add(commitAllowance)); err != nil {
					return err
				}
				renewed = append(renewed, c)
			}
		}
		return nil
	})
	return renewed, err
}
