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
// An enqueue, or the ReadyAt of a delayed job, wakes one waiting worker per job, and waiting workers send
// no requests. When ctx ends, a claim in progress gets one more second and may still succeed.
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

// commitClaim also commits if it finds no job, since an invalid entry wakes workers until it is repaired.
func (q *Queue) commitClaim(callerCtx context.Context, client *primakv.Client, tenant string, partition, limit int) (claimed []ClaimedJob, err error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(callerCtx))
	defer cancel()
	defer context.AfterFunc(callerCtx, func() { time.AfterFunc(claimGracePeriod, cancel) })()
	err = client.Update(ctx, func(txn *primakv.Txn) error {
		q.claimAttemptCount.Add(1)
		storedCount, err := q.getCachedPartitionCount(ctx, txn, tenant)
		if err != nil {
			return err
		}
		if partition == anyPartition {
			partition = rand.IntN(max(q.PartitionCount(tenant), storedCount))
		}
		if claimed, err = q.claimPartition(ctx, txn, tenant, partition, time.Now(), limit); errors.Is(err, ErrEmpty) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(callerCtx.Err(), err)
	}
	return slices.DeleteFunc(claimed, func(c ClaimedJob) bool { return c.Job.State == Dead }), nil
}

// waitForJob returns a partition of tenant that has a due entry.
func (q *Queue) waitForJob(ctx context.Context, client *primakv.Client, tenant string) (int, error) {
	q.refresher.addWaiter(q, client)
	defer q.refresher.removeWaiter()
	for {
		waitCtx, cancel := context.WithCancel(ctx)
		unsubscribe := q.partitions.afterIncrease(cancel)
		storedCount, _ := q.partitions.getCount(tenant)
		prefixes := make([][]byte, max(q.PartitionCount(tenant), storedCount))
		for partition := range prefixes {
			prefixes[partition] = q.appendIndexPrefix(nil, Ready, tenant, partition)
		}
		partition, err := client.WaitForDueEntry(waitCtx, prefixes...)
		unsubscribe()
		cancel()
		if !errors.Is(err, context.Canceled) || ctx.Err() != nil {
			return partition, err
		}
	}
}

// partitionRefresher keeps a partitionCache current while workers wait, and so run no claim that would.
type partitionRefresher struct {
	mutex       sync.Mutex
	client      *primakv.Client // That of the latest waiter.
	waiterCount int
	isScheduled bool
}

func (r *partitionRefresher) addWaiter(q *Queue, client *primakv.Client) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.client, r.waiterCount = client, r.waiterCount+1
	if !r.isScheduled {
		r.isScheduled = true
		time.AfterFunc(partitionRefreshInterval, func() { r.refreshCounts(q) })
	}
}

func (r *partitionRefresher) removeWaiter() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waiterCount--
}

func (r *partitionRefresher) refreshCounts(q *Queue) {
	r.mutex.Lock()
	client, hasWaiters := r.client, r.waiterCount > 0
	r.isScheduled = hasWaiters
	r.mutex.Unlock()
	if !hasWaiters {
		return
	}
	time.AfterFunc(partitionRefreshInterval, func() { r.refreshCounts(q) })
	ctx, cancel := context.WithTimeout(context.Background(), partitionRefreshInterval)
	defer cancel()
	// The next refresh follows a failed one too.
	_ = client.View(ctx, func(txn *primakv.Txn) error { return q.loadPartitionCounts(ctx, txn) })
}
