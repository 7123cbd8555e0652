package jobqueue

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

// claimGracePeriod lets a claim finish after its caller's context has ended. An interrupted commit
// could leave a job leased to nobody until RequeueStalled finds it.
const claimGracePeriod = time.Second

// addGracePeriod returns a context that ends claimGracePeriod after callerCtx.
func addGracePeriod(callerCtx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(callerCtx))
	unsubscribe := context.AfterFunc(callerCtx, func() { time.AfterFunc(claimGracePeriod, cancel) })
	return ctx, func() {
		unsubscribe()
		cancel()
	}
}

// WaitAndClaim blocks until it has leased 1 to limit due jobs of tenant, from any one of its partitions,
// in a transaction of its own. It expires the overdue jobs that it meets, and does not return them.
// At least half of LeaseDuration remains of each returned lease: it renews them after a slow commit.
//
// An enqueue, or the ReadyAt of a delayed job, wakes one waiting worker per job. The waiting workers
// of a client share one long poll per shard, and run no transactions.
//
// When ctx ends, a claim in progress gets one more second and may still succeed. A claim that commits
// later, or after an outage has made the call turn to other jobs, is returned by a call with the same client.
func (q *Queue) WaitAndClaim(ctx context.Context, client *primakv.Client, tenant string, limit int) ([]ClaimedJob, error) {
	err := cmp.Or(q.checkTenant(tenant), checkBatchSize(limit), ctx.Err())
	group := workerGroup{client, tenant}
	for partition := anyPartition; err == nil; partition, err = q.waitForJob(ctx, client, tenant) {
		claimed := q.expireOverdueJobs(group, q.lateClaims.takeJobs(group, limit)) // A late claim may be arbitrarily old.
		if len(claimed) == 0 {
			if claimed, err = q.commitClaim(ctx, client, tenant, partition, limit); err != nil {
				return nil, err
			}
		}
		if claimed = q.renewAgedLeases(ctx, group, claimed); len(claimed) > 0 {
			return claimed, nil
		}
	}
	return nil, err
}

// ClaimAttemptCount returns the number of transactions that WaitAndClaim has started, reruns included.
func (q *Queue) ClaimAttemptCount() int64 { return q.claimAttemptCount.Load() }

// anyPartition makes commitClaim choose at random.
const anyPartition = -1

// guessPause is how long after a claim has met an unavailable shard the tenant's workers claim only where a
// watch has fired. A watch on such a shard does not fire, while a random choice would block on it.
const guessPause = time.Minute

func (q *Queue) canGuessPartition(tenant string) bool {
	guessAgainAt, isPaused := q.guessAgainAt.Load(tenant)
	return !isPaused || time.Now().After(guessAgainAt.(time.Time))
}

func (q *Queue) pauseGuesses(tenant string) { q.guessAgainAt.Store(tenant, time.Now().Add(guessPause)) }

// claimClient is the part of [*primakv.Client] that commitClaim uses.
type claimClient interface {
	Abort(ctx context.Context, id primakv.TxnID, keys ...[]byte) (primakv.Outcome, error)
	Update(ctx context.Context, body func(*primakv.Txn) error, options ...primakv.TxnOption) error
}

// commitClaim also commits if it finds no job, since an invalid entry wakes workers until it is repaired.
func (q *Queue) commitClaim(callerCtx context.Context, client claimClient, tenant string, partition, limit int) (claimed []ClaimedJob, err error) {
	if partition == anyPartition && !q.canGuessPartition(tenant) {
		return nil, nil
	}
	ctx, cancel := addGracePeriod(callerCtx)
	defer cancel()
	isUnavailable := false
	claim := func(txn *primakv.Txn) error {
		if isUnavailable {
			return nil
		}
		q.claimAttemptCount.Add(1)
		getClientTxn(txn).CancelCommitInOutage()
		storedCount, err := q.getCachedPartitionCount(ctx, txn, tenant)
		if err != nil {
			return err
		}
		if partition == anyPartition {
			partition = rand.IntN(max(q.PartitionCount(tenant), storedCount))
		}
		if claimed, err = q.claimPartition(ctx, txn, tenant, partition, time.Now, limit); errors.Is(err, ErrEmpty) {
			return nil
		}
		if isUnavailable = errors.Is(err, primakv.ErrUnavailable); isUnavailable {
			q.pauseGuesses(tenant)
		}
		return err
	}
	// A pause of this process can outlast the snapshot. Should such a claim have committed, RequeueStalled
	// finds its job, as it does after any stall.
	for err = client.Update(ctx, claim); errors.Is(err, primakv.ErrTxnTooOld) && callerCtx.Err() == nil; {
		err = client.Update(ctx, claim)
	}
	claimed = slices.DeleteFunc(claimed, func(c ClaimedJob) bool { return c.Job.State == Dead })
	if unknown, ok := errors.AsType[*primakv.OutcomeUnknownError](err); ok {
		go q.lateClaims.settleClaim(workerGroup{client, tenant}, unknown.ID, claimed)
	}
	switch {
	case err == nil:
		return claimed, nil
	case errors.Is(err, context.Canceled) && callerCtx.Err() == nil: // By CancelCommitInOutage.
		q.pauseGuesses(tenant)
		return nil, nil
	default:
		return nil, errors.Join(callerCtx.Err(), err)
	}
}

// waitForJob returns a partition of tenant that has a due entry, or anyPartition once there is a late claim.
func (q *Queue) waitForJob(ctx context.Context, client *primakv.Client, tenant string) (int, error) {
	refresher := &q.getClusterState(client).refresher
	refresher.addWaiter(q, waiterGroup{client, tenant})
	defer refresher.removeWaiter(waiterGroup{client, tenant})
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
// and after a change of the partition counts or the late claims.
func (q *Queue) watchPartitions(ctx context.Context, client *primakv.Client, tenant string) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer q.partitions.afterIncrease(cancel)()
	defer q.lateClaims.afterAddition(cancel)()
	if q.lateClaims.hasJobs(workerGroup{client, tenant}) {
		return anyPartition, ctx.Err()
	}
	var partitions []int
	var prefixes [][]byte
	passedHeads := &q.getClusterState(client).passedHeads
	partitionCount := max(q.PartitionCount(tenant), q.partitions.getCount(tenant))
	for partition := range partitionCount {
		if prefix := q.appendIndexPrefix(nil, Ready, tenant, partition); !time.Now().Before(passedHeads.getHead(prefix).blockedUntil) {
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

// minRefreshDelay separates the calls of refreshCounts while the counts are unreadable.
const minRefreshDelay = 250 * time.Millisecond

type waiterGroup struct {
	client *primakv.Client
	tenant string
}

// partitionRefresher keeps the cached counts of one cluster current while workers wait, and so run no claim that would.
type partitionRefresher struct {
	mutex        sync.Mutex
	waiterCounts map[waiterGroup]int // A client without waiters may be closed.
	isScheduled  bool
}

func (r *partitionRefresher) addWaiter(q *Queue, group waiterGroup) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiterCounts[group]++
	if !r.isScheduled {
		r.isScheduled = true
		r.scheduleRefresh(q, group.client)
	}
}

func (r *partitionRefresher) removeWaiter(group waiterGroup) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waiterCounts[group]--; r.waiterCounts[group] == 0 {
		delete(r.waiterCounts, group)
	}
}

func (r *partitionRefresher) scheduleRefresh(q *Queue, cluster *primakv.Client) {
	time.AfterFunc(max(time.Until(q.getClusterState(cluster).schedule.getRefreshTime()), minRefreshDelay), func() { r.refreshCounts(q) })
}

// listGroups ends the refreshes until the next waiter if it returns none.
func (r *partitionRefresher) listGroups() []waiterGroup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isScheduled = len(r.waiterCounts) > 0
	return slices.Collect(maps.Keys(r.waiterCounts))
}

func (r *partitionRefresher) refreshCounts(q *Queue) {
	groups := r.listGroups()
	if len(groups) == 0 {
		return
	}
	defer r.scheduleRefresh(q, groups[0].client)
	q.refreshInBackground(context.Background(), groups[0].client)
	for _, group := range groups {
		q.refreshTenantCount(group.client, group.tenant)
	}
}
