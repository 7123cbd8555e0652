package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

// DefaultBatchSize is the default of Options.BatchSize.
const DefaultBatchSize = 100

// batchRun passes jobs through their life cycle, with one transaction per operation and batch.
type batchRun struct {
	options      *Options
	client       *primakv.Client
	queue        *jobqueue.Queue
	batches      []jobBatch // Indexed by worker, each of which has a tenant of its own.
	deletedCount atomic.Int64
	damage       damageLog
}

// jobBatch holds the jobs of one tenant. Its slices are immutable, so that a transaction can be rerun.
type jobBatch struct {
	next     operation
	ready    []jobqueue.ID
	running  []jobqueue.ClaimedJob
	finished []jobqueue.Entry
}

// RunBatch enqueues, claims, heartbeats, completes and deletes jobs in batches of Options.BatchSize, in a
// closed loop.
func RunBatch(ctx context.Context, client *primakv.Client, options Options) (Result, error) {
	options.Rate, options.BatchSize = 0, cmp.Or(options.BatchSize, DefaultBatchSize)
	if err := options.normalize(); err != nil {
		return Result{}, err
	}
	queue, err := newPrivateQueue(&options)
	if err != nil {
		return Result{}, err
	}
	r, start := &batchRun{options: &options, client: client, queue: queue, batches: make([]jobBatch, options.Workers)}, time.Now()
	result, err := measure(ctx, client, &options, "batch", start, r.step, newIntervalLogger(&options, start))
	result.JobsPerSecond = divide(float64(r.deletedCount.Load()), result.DurationSeconds)
	result.CompletedJobsPerSecond = result.JobsPerSecond
	for index := 0; index < len(r.batches) && err == nil; index++ {
		checkCtx, cancel := context.WithTimeout(ctx, controlTimeout)
		if err = r.damage.record(client.View(checkCtx, func(txn *primakv.Txn) error { return r.checkCounts(checkCtx, txn, index) })); err != nil {
			err = fmt.Errorf("verify the counts of tenant %d: %w", index, err)
		}
		cancel()
	}
	result.addViolations(r.damage.messages...)
	return result, err
}

func (r *batchRun) checkCounts(ctx context.Context, txn *primakv.Txn, tenant int) error {
	batch := r.batches[tenant]
	expected := jobqueue.Counts{jobqueue.Ready: int64(len(batch.ready)), jobqueue.Running: int64(len(batch.running)), jobqueue.Finished: int64(len(batch.finished))}
	counts, err := r.queue.GetCounts(ctx, txn, formatTenant(tenant))
	if err == nil && counts != expected {
		return fmt.Errorf("tenant %d has the counts %v, expected %v: %w", tenant, counts, expected, jobqueue.ErrCorrupt)
	}
	return err
}

func (r *batchRun) step(w *worker, now time.Time) (sample, error) {
	before := r.batches[w.index]
	var after jobBatch
	result, err := w.runTxn(r.client, func(txn *primakv.Txn) (err error) {
		after, err = r.applyOperation(w.ctx, txn, before, formatTenant(w.index), now)
		return err
	})
	if result.isCommitted {
		r.batches[w.index] = after
		if endedAt := time.Now(); endedAt.After(w.recorder.start) && endedAt.Before(w.recorder.end) {
			r.deletedCount.Add(int64(len(before.finished)))
		}
	} else if errors.Is(result.err, jobqueue.ErrEmpty) {
		return sample{operation: operationEmptyScan}, err
	}
	_ = r.damage.record(result.err) // Any error is also a failed transaction.
	return w.newSample(before.next, w.index, result), err
}

// applyOperation returns the state of batch after the commit of txn.
func (r *batchRun) applyOperation(ctx context.Context, txn *primakv.Txn, batch jobBatch, tenant string, now time.Time) (_ jobBatch, err error) {
	switch batch.next {
	case operationEnqueue:
		for batch.next, batch.ready = operationClaim, slices.Clip(batch.ready); len(batch.ready) < r.options.BatchSize && err == nil; {
			id := jobqueue.NewID()
			batch.ready = append(batch.ready, id)
			_, err = r.queue.Enqueue(ctx, txn, jobqueue.Job{ID: id, Tenant: tenant, Payload: getPayload(id)})
		}
	case operationClaim:
		batch.next = operationHeartbeat
		if batch.running, err = r.queue.ClaimBatch(ctx, txn, tenant, 0, now, r.options.BatchSize); err == nil {
			batch.ready, err = removeClaimed(batch.ready, batch.running)
		}
	case operationHeartbeat:
		batch.next, batch.running = operationComplete, slices.Clone(batch.running)
		for index := 0; index < len(batch.running) && err == nil; index++ {
			batch.running[index].Lease, err = r.queue.HeartbeatIf(ctx, txn, batch.running[index].Lease, now)
		}
	case operationComplete:
		for batch.next = operationDelete; len(batch.running) > 0 && err == nil; batch.running = batch.running[1:] {
			var job jobqueue.Job
			job, err = r.queue.CompleteIf(ctx, txn, batch.running[0], now)
			batch.finished = append(batch.finished, job.Entry())
		}
	default:
		for _, entry := range batch.finished {
			err = cmp.Or(err, r.queue.DeleteIf(ctx, txn, entry))
		}
		batch.next, batch.finished = operationEnqueue, nil
	}
	return batch, err
}

// removeClaimed requires that claimed is a subsequence of ready, and returns the other jobs.
func removeClaimed(ready []jobqueue.ID, claimed []jobqueue.ClaimedJob) (remaining []jobqueue.ID, err error) {
	for _, id := range ready {
		if len(claimed) > 0 && claimed[0].Job.ID == id {
			claimed, err = claimed[1:], cmp.Or(err, checkPayload(claimed[0].Job))
		} else {
			remaining = append(remaining, id)
		}
	}
	if len(claimed) > 0 {
		return nil, fmt.Errorf("job %v was claimed twice or out of order: %w", claimed[0].Job.ID, jobqueue.ErrCorrupt)
	}
	return remaining, err
}
