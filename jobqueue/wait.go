package jobqueue

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
)

// claimGracePeriod lets a claim, or its release, finish after its caller's context has ended.
const claimGracePeriod = time.Second

// After each refusal in a row, the bound of a worker's random pause doubles, from repeatDelay to maxOverloadPause.
const maxOverloadPause = 8 * repeatDelay

// WaitAndClaim blocks until it has leased 1 to limit due jobs of tenant, from any one of its partitions,
// in a transaction of its own. It expires the overdue jobs that it meets, and does not return them.
// At least half of LeaseDuration remains of each returned lease: it renews them after a slow commit.
//
// An enqueue, or the ReadyAt of a delayed job, wakes one waiting worker per job. The waiting workers
// of a client share one long poll per shard, and run no transactions. A worker whose claim or watch is refused as
// overloaded tries both again every few seconds.
//
// When ctx ends, a claim in progress gets one more second and may still succeed. A claim that commits but is not
// returned, because it was slow or met an outage, is no attempt: it is undone in the background, and the Close of client waits for that.
func (q *Queue) WaitAndClaim(ctx context.Context, client *primakv.Client, tenant string, limit int) ([]ClaimedJob, error) {
	if err := cmp.Or(q.checkTenant(tenant), checkBatchSize(limit), ctx.Err()); err != nil {
		return nil, err
	}
	call := &claimCall{queue: q, client: client}
	return call.claimUntilClose(ctx, client, tenant, limit)
}

// claimUntilClose delays the Close of client until c has returned or released each job that it has leased.
func (c *claimCall) claimUntilClose(ctx context.Context, client *primakv.Client, tenant string, limit int) ([]ClaimedJob, error) {
	c.delayedClient = (*internalclient.Client)(client)
	closing, finishDelay, err := c.delayedClient.DelayClose()
	if err != nil {
		return nil, err
	}
	defer func() { go func() { c.releases.Wait(); finishDelay() }() }()
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(closing, cancel)()
	claimed, err := c.repeatClaims(callCtx, client, tenant, limit)
	if closing.Err() != nil { // The caller could not end these attempts.
		c.startReleases(claimed...)
		return nil, errors.Join(primakv.ErrClosed, ctx.Err())
	}
	return claimed, err
}

// repeatClaims returns with the first claim that has leased a job.
func (c *claimCall) repeatClaims(ctx context.Context, client *primakv.Client, tenant string, limit int) ([]ClaimedJob, error) {
	// graceCtx has no deadline, with which a loaded client would refuse the transactions.
	graceCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(claimGracePeriod, cancel) })()

	q := c.queue
	q.startRefresh(client, tenant)
	partition := rand.IntN(q.countKnownPartitions(client, tenant))
	for pauseBound := repeatDelay; ; {
		claimed, err := c.commitClaim(graceCtx, tenant, partition, limit)
		if claimed = c.renewAgedLeases(graceCtx, claimed); len(claimed) > 0 {
			return claimed, nil
		}
		if err != nil {
			err = errors.Join(ctx.Err(), err)
		} else if err = ctx.Err(); err == nil {
			partition, err = q.waitForJob(ctx, client, tenant)
		}
		if errors.Is(err, primakv.ErrOverloaded) && ctx.Err() == nil {
			select {
			case <-time.After(rand.N(pauseBound)):
			case <-ctx.Done():
			}
			pauseBound, partition, err = min(2*pauseBound, maxOverloadPause), rand.IntN(q.countKnownPartitions(client, tenant)), ctx.Err()
		} else {
			pauseBound = repeatDelay
		}
		if err != nil {
			if ctx.Err() != nil { // The caller may exit next, without a Close of client.
				go func() { c.releases.Wait(); cancel() }()
				<-graceCtx.Done()
			}
			return nil, err
		}
	}
}

// ClaimAttemptCount returns the number of claims and renewals that WaitAndClaim has started, reruns included.
func (q *Queue) ClaimAttemptCount() int64 { return q.claimAttemptCount.Load() }

func (q *Queue) countKnownPartitions(client *primakv.Client, tenant string) int {
	return max(q.PartitionCount(tenant), q.getCluster(client).catalog.GetCount(tenant))
}

// claimClient is the part of [*primakv.Client] that a claimCall uses.
type claimClient interface {
	Abort(ctx context.Context, id primakv.TxnID, keys ...[]byte) (primakv.Outcome, error)
	Update(ctx context.Context, body func(*primakv.Txn) error, options ...primakv.TxnOption) error
}

// claimCall is one call of WaitAndClaim. Invariant: it returns or releases each job that it has leased.
type claimCall struct {
	queue  *Queue
	client claimClient
	// delayedClient is set by claimUntilClose, which holds a delay of its Close until the releases have ended.
	delayedClient *internalclient.Client
	// commitAllowance lengthens the next leases. Without it, the call would not end if every commit took over half of LeaseDuration.
	commitAllowance time.Duration
	claimedAt       time.Time // The start of the leases of the latest claim.
	// sequences holds those of the Ready entries that the latest claim has removed. Each claim makes a new map.
	sequences map[ID]time.Time
	releases  sync.WaitGroup
}

// commitClaim also commits if it finds no job, since an invalid entry wakes workers until it is repaired.
func (c *claimCall) commitClaim(ctx context.Context, tenant string, partition, limit int) (claimed []ClaimedJob, err error) {
	claim := func(txn *primakv.Txn) error {
		c.queue.claimAttemptCount.Add(1)
		getClientTxn(txn).CancelCommitInOutage()
		due, _, err := c.queue.takeHead(ctx, txn, Ready, tenant, partition, time.Now(), limit)
		c.sequences = make(map[ID]time.Time, len(due))
		for _, indexed := range due {
			c.sequences[indexed.entry.JobID] = c.queue.keys.DecodeSequence(indexed.entry.Key)
		}
		if c.claimedAt = time.Now(); err == nil { // The reads may have waited for a lock or a shard.
			claimed, err = c.queue.startAttempts(ctx, txn, due, c.claimedAt, c.queue.config.LeaseDuration+c.commitAllowance)
		}
		return err
	}
	// A pause of this process can outlast the snapshot.
	for err = c.client.Update(ctx, claim); errors.Is(err, primakv.ErrTxnTooOld) && !errors.Is(err, primakv.ErrOutcomeUnknown) && ctx.Err() == nil; {
		err = c.client.Update(ctx, claim)
	}
	leased := slices.DeleteFunc(claimed, func(job ClaimedJob) bool { return job.Job.State == Dead })
	if unknown, ok := errors.AsType[*primakv.OutcomeUnknownError](err); ok {
		sequences := c.sequences
		c.releases.Go(func() {
			if outcome := c.settleTxn(unknown.ID); outcome != primakv.Aborted {
				c.startReleasesAfter(outcome, leased, sequences)
			}
		})
	}
	switch {
	case err == nil:
		return leased, nil
	case errors.Is(err, context.Canceled) && ctx.Err() == nil: // By CancelCommitInOutage.
		return nil, nil
	case errors.Is(err, primakv.ErrTxnTooOld) && ctx.Err() == nil: // The outcome has expired.
		return nil, nil
	case errors.Is(err, primakv.ErrDiskFull): // A claim that rewrites a deleted job gets this instead of its conflict.
		time.Sleep(repeatDelay)
		return nil, nil
	default:
		return nil, err
	}
}

// waitForJob returns a partition of tenant that has a due entry. Meanwhile it keeps the catalog current, as claims would.
func (q *Queue) waitForJob(ctx context.Context, client *primakv.Client, tenant string) (int, error) {
	ended := make(chan struct{})
	defer close(ended)
	go func() {
		for {
			select {
			case <-time.After(time.Until(q.getCluster(client).catalog.GetRefreshTime())):
				q.startRefresh(client, tenant)
			case <-ended:
				return
			}
		}
	}()
	for {
		if partition, err := q.watchPartitions(ctx, client, tenant); !errors.Is(err, context.Canceled) {
			return partition, err
		}
		if err := ctx.Err(); err != nil {
			return 0, err
		}
	}
}

// watchPartitions omits the partitions that an outage blocks. It returns context.Canceled when their pause has ended,
// and after an increase of a partition count.
func (q *Queue) watchPartitions(ctx context.Context, client *primakv.Client, tenant string) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster := q.getCluster(client)
	defer cluster.catalog.AfterIncrease(cancel)()
	var partitions []int
	var prefixes [][]byte
	partitionCount := q.countKnownPartitions(client, tenant)
	for partition := range partitionCount {
		if prefix := q.keys.AppendPartition(nil, Ready, tenant, partition); !time.Now().Before(cluster.passedHeads.getHead(prefix).blockedUntil) {
			partitions, prefixes = append(partitions, partition), append(prefixes, prefix)
		}
	}
	if len(partitions) < partitionCount {
		defer time.AfterFunc(blockedPartitionPause, cancel).Stop()
	}
	if len(partitions) == 0 {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	index, err := client.WaitForDueEntry(ctx, prefixes...)
	if err != nil {
		return 0, err
	}
	return partitions[index], nil
}
