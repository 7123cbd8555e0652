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
)

// claimGracePeriod lets a claim finish after its caller's context has ended. An interrupted commit
// could leave a job leased to nobody until RequeueStalled finds it.
const claimGracePeriod = time.Second

// WaitAndClaim blocks until it has leased 1 to limit due jobs of tenant, from any one of its partitions,
// in a transaction of its own. It expires the overdue jobs that it meets, and does not return them.
//
// An enqueue, or the ReadyAt of a delayed job, wakes one waiting worker per job. The waiting workers
// of a client share one long poll per shard, and run no transactions.
//
// When ctx ends, a claim in progress gets one more second and may still succeed.
func (q *Queue) WaitAndClaim(ctx context.Context, client *primakv.Client, tenant string, limit int) ([]ClaimedJob, error) {
	err := cmp.Or(q.checkTenant(tenant), checkBatchSize(limit), ctx.Err())
	for partition := anyPartition; err == nil; partition, err = q.waitForJob(ctx, client, tenant) {
		if claimed, err := q.commitClaim(ctx, client, tenant, partition, limit); err != nil || len(claimed) > 0 {
			return claimed, err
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

// updater is the part of [*primakv.Client] that commitClaim uses.
type updater interface {
	Update(ctx context.Context, body func(*primakv.Txn) error, options ...primakv.TxnOption) error
}

// commitClaim also commits if it finds no job, since an invalid entry wakes workers until it is repaired.
func (q *Queue) commitClaim(callerCtx context.Context, client updater, tenant string, partition, limit int) (claimed []ClaimedJob, err error) {
	if partition == anyPartition && !q.canGuessPartition(tenant) {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(callerCtx))
	defer cancel()
	defer context.AfterFunc(callerCtx, func() { time.AfterFunc(claimGracePeriod, cancel) })()
	isUnavailable := false
	claim := func(txn *primakv.Txn) error {
		if isUnavailable {
			return nil
		}
		q.claimAttemptCount.Add(1)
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
			q.guessAgainAt.Store(tenant, time.Now().Add(guessPause))
		}
		return err
	}
	// A pause of this process can outlast the snapshot. Should such a claim have committed, RequeueStalled
	// finds its job, as it does after any stall.
	for err = client.Update(ctx, claim); errors.Is(err, primakv.ErrTxnTooOld) && callerCtx.Err() == nil; {
		err = client.Update(ctx, claim)
	}
	if err != nil {
		return nil, errors.Join(callerCtx.Err(), err)
	}
	return slices.DeleteFunc(claimed, func(c ClaimedJob) bool { return c.Job.State == Dead }), nil
}

// waitForJob returns a partition of tenant that has a due entry.
func (q *Queue) waitForJob(ctx context.Context, client *primakv.Client, tenant string) (int, error) {
	q.refresher.addWaiter(q, client)
	defer q.refresher.removeWaiter(client)
	for {
		waitCtx, cancel := context.WithCancel(ctx)
		unsubscribe := q.partitions.afterIncrease(cancel)
		partition, err := q.watchPartitions(waitCtx, cancel, client, tenant)
		unsubscribe()
		cancel()
		if !errors.Is(err, context.Canceled) || ctx.Err() != nil {
			return partition, err
		}
	}
}

// watchPartitions omits the partitions that an outage blocks, and calls cancel when their pause has ended.
func (q *Queue) watchPartitions(ctx context.Context, cancel func(), client *primakv.Client, tenant string) (int, error) {
	var partitions []int
	var prefixes [][]byte
	partitionCount := max(q.PartitionCount(tenant), q.partitions.getCount(tenant))
	for partition := range partitionCount {
		if prefix := q.appendIndexPrefix(nil, Ready, tenant, partition); !time.Now().Before(q.passedHeads.getHead(prefix).blockedUntil) {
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

// minRefreshDelay limits the rate of refreshes that fail at once.
const minRefreshDelay = 100 * time.Millisecond

// partitionRefresher keeps a partitionCache current while workers wait, and so run no claim that would.
type partitionRefresher struct {
	mutex        sync.Mutex
	waiterCounts map[*primakv.Client]int // A client without waiters may be closed.
	isScheduled  bool
}

func (r *partitionRefresher) addWaiter(q *Queue, client *primakv.Client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiterCounts[client]++
	if !r.isScheduled {
		r.isScheduled = true
		r.scheduleRefresh(q)
	}
}

func (r *partitionRefresher) removeWaiter(client *primakv.Client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waiterCounts[client]--; r.waiterCounts[client] == 0 {
		delete(r.waiterCounts, client)
	}
}

func (r *partitionRefresher) scheduleRefresh(q *Queue) {
	time.AfterFunc(max(time.Until(q.partitions.getRefreshTime()), minRefreshDelay), func() { r.refreshCounts(q) })
}

// chooseClient returns the client of a waiter, or nil, which ends the refreshes until the next waiter.
func (r *partitionRefresher) chooseClient() *primakv.Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for client := range r.waiterCounts {
		return client
	}
	r.isScheduled = false
	return nil
}

func (r *partitionRefresher) refreshCounts(q *Queue) {
	client := r.chooseClient()
	if client == nil {
		return
	}
	defer r.scheduleRefresh(q)
	ctx, cancel := context.WithTimeout(context.Background(), partitionRefreshInterval)
	defer cancel()
	// The next refresh follows a failed one too.
	_ = client.View(ctx, func(txn *primakv.Txn) error { return q.refreshPartitionCounts(ctx, txn) })
}
