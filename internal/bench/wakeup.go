package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

// wakeupRun enqueues jobs for workers that wait in jobqueue.Queue.WaitAndClaim.
type wakeupRun struct {
	options *Options
	clients []*primakv.Client
	queue   *jobqueue.Queue
	damage  damageLog

	callCount, claimCount atomic.Int64 // The calls of WaitAndClaim, and those that succeeded.

	mutex     sync.Mutex
	unclaimed map[jobqueue.ID]chan struct{} // Each channel is closed by the claim of its job.
}

// RunWakeup measures the time from the acknowledgement of an enqueue to that of its claim. Options.Workers
// workers wait on Options.Tenants queues, by default one each, and Options.Rate jobs arrive per second.
func RunWakeup(ctx context.Context, client *primakv.Client, options Options) (Result, error) {
	workerCount := cmp.Or(options.Workers, DefaultWorkers)
	options.Tenants = min(cmp.Or(options.Tenants, workerCount), workerCount)
	if err := options.normalize(); err != nil {
		return Result{}, err
	}
	if options.Workers = DefaultMaxInFlight; options.Rate == 0 {
		options.Workers = 1
	}
	queue, err := newPrivateQueue(&options)
	if err != nil {
		return Result{}, err
	}
	r := &wakeupRun{options: &options, clients: append([]*primakv.Client{client}, options.ExtraClients...), queue: queue, unclaimed: map[jobqueue.ID]chan struct{}{}}
	workerCtx, stopWorkers := context.WithCancel(ctx)
	workers, workerCtx := errgroup.WithContext(workerCtx)
	for index := range workerCount {
		workers.Go(func() error {
			return r.runWorker(workerCtx, r.clients[index%len(r.clients)], formatTenant(index%options.Tenants))
		})
	}
	start := time.Now()
	result, err := measure(workerCtx, client, &options, "wakeup", start, r.step, newIntervalLogger(&options, start))
	// Each call makes one attempt before it waits.
	result.AttemptsPerTxn = divide(float64(max(0, queue.ClaimAttemptCount()-r.callCount.Load())), float64(r.claimCount.Load()))
	result.Attempts = int64(result.AttemptsPerTxn * float64(result.Acknowledged))
	stopWorkers()
	if workerErr := workers.Wait(); !errors.Is(workerErr, context.Canceled) {
		return result, workerErr
	}
	result.addViolations(r.damage.messages...)
	return result, err
}

// newPrivateQueue returns a queue that no other generator uses.
func newPrivateQueue(options *Options) (*jobqueue.Queue, error) {
	return jobqueue.New(jobqueue.Config{Prefix: fmt.Sprintf("q/%s/%d/", options.RunID, options.GeneratorIndex), LeaseDuration: options.LeaseDuration})
}

func (r *wakeupRun) runWorker(ctx context.Context, client *primakv.Client, tenant string) error {
	for {
		r.callCount.Add(1)
		claimed, err := r.queue.WaitAndClaim(ctx, client, tenant, 1)
		if err != nil {
			return err
		}
		r.claimCount.Add(1)
		_ = r.damage.record(cmp.Or(r.recordClaim(claimed[0].Job.ID), checkPayload(claimed[0].Job))) // Both return only damage.
		if err := updateUntilCommitted(ctx, client, func(txn *primakv.Txn) error {
			_, err := r.queue.Complete(ctx, txn, claimed[0].Lease, time.Now())
			return err
		}); err != nil {
			return err
		}
	}
}

func (r *wakeupRun) recordClaim(id jobqueue.ID) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isClaimed, exists := r.unclaimed[id]
	if !exists {
		return fmt.Errorf("job %v was claimed twice: %w", id, jobqueue.ErrCorrupt)
	}
	delete(r.unclaimed, id)
	close(isClaimed)
	return nil
}

// step enqueues a job and waits for its claim. Without a rate, it only lets time pass.
func (r *wakeupRun) step(w *worker, now time.Time) (sample, error) {
	if r.options.Rate == 0 {
		sleepUntil(w.runCtx, w.recorder.end)
		return sample{operation: operationEmptyPoll}, w.runCtx.Err()
	}
	id, tenant, isClaimed := jobqueue.NewID(), w.random.IntN(r.options.Tenants), make(chan struct{})
	r.mutex.Lock()
	r.unclaimed[id] = isClaimed
	r.mutex.Unlock()
	err := updateUntilCommitted(w.ctx, r.clients[0], func(txn *primakv.Txn) error {
		_, err := r.queue.Enqueue(w.ctx, txn, jobqueue.Job{ID: id, Tenant: formatTenant(tenant), Payload: getPayload(id), ReadyAt: now})
		return err
	})
	enqueueDuration := time.Since(now)
	if err == nil {
		select {
		case <-isClaimed:
		case <-w.ctx.Done():
			err = fmt.Errorf("no worker claimed job %v: %w", id, w.ctx.Err())
		}
	}
	result := w.newSample(operationClaim, tenant, txnResult{err: err})
	result.startedAt = now.Add(enqueueDuration)
	return result, nil
}
