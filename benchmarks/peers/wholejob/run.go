// Package wholejob measures the enqueue, start and completion of jobs on any queue system.
//
// A run fails unless every job is delivered once, by its own queue and with its exact payload, and
// the system holds no unfinished job at the end.
package wholejob

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/bench"
)

// QueueCount is the number of queues. Their traffic has a Zipf distribution.
const QueueCount = 100

var queueSampler = bench.NewTenantSampler(bench.Zipf, QueueCount)

// FormatQueueName returns a name that every system accepts.
func FormatQueueName(queueIndex int) string { return "queue" + strconv.Itoa(queueIndex) }

// System is a client of QueueCount empty queues. It is safe for concurrent use.
type System interface {
	// Enqueue returns once the system has confirmed one job for each payload.
	Enqueue(ctx context.Context, queueIndex int, payloads [][]byte) error
	// RunWorkers completes jobs and reports them to ledger, until an error or the end of ctx.
	RunWorkers(ctx context.Context, ledger *Ledger) error
	// CountUnfinished returns the servers' number of jobs that are not completed, after RunWorkers has returned.
	CountUnfinished(ctx context.Context) (int, error)
}

// Load describes the producers and workers.
type Load struct {
	BatchSize     int     // Jobs per enqueue, and the limit per claim and completion.
	ProducerCount int     // Concurrent enqueues.
	WorkerCount   int     // Concurrent batches in all queues.
	BacklogLimit  int64   // The most jobs that are submitted and not started. At least BatchSize.
	Rate          float64 // Offered jobs per second, or 0 for a closed loop.
}

// CountWorkers returns the share of WorkerCount that serves queueIndex, rounded up.
func (l Load) CountWorkers(queueIndex int) int {
	return int(math.Ceil(float64(l.WorkerCount) * queueSampler.GetShare(queueIndex)))
}

// Options describes a run.
type Options struct {
	Load
	Warmup, Duration time.Duration
	DrainTimeout     time.Duration // The limit for the rest of the run, after which an unfinished job is lost.
	PIDFile          string        // Lists the server processes whose CPU time is reported.
	CPUs             []uint64      // The distinct CPUs whose stolen time is reported.
}

type run struct {
	Options
	system System
	ledger *Ledger
}

// Run measures system. The result is valid only without an error.
func Run(ctx context.Context, system System, options Options) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, options.Warmup+options.Duration+options.DrainTimeout)
	defer cancel()
	r := run{options, system, newLedger(options.BacklogLimit)}
	group, loadCtx := errgroup.WithContext(ctx)
	// The workers outlast the load, so that a timeout is reported with the number of unfinished jobs.
	workerCtx, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWorkers()
	group.Go(func() error {
		if err := system.RunWorkers(workerCtx, r.ledger); workerCtx.Err() == nil {
			return fmt.Errorf("run workers: %w", err)
		}
		return nil
	})
	result, err = r.measureLoad(loadCtx)
	stopWorkers()
	if err := errors.Join(group.Wait(), err); err != nil {
		return result, err
	}
	return result, waitUntilDrained(ctx, "on the servers", system.CountUnfinished)
}

func (r *run) measureLoad(ctx context.Context) (Result, error) {
	if err := r.probeQueues(ctx); err != nil {
		return Result{}, err
	}
	loadStart := time.Now()
	var submittedCount atomic.Int64
	var first, last sample
	group, groupCtx := errgroup.WithContext(ctx)
	for range r.ProducerCount {
		group.Go(func() error { return r.runProducer(groupCtx, loadStart, &submittedCount) })
	}
	group.Go(func() (err error) {
		if first, err = r.takeSampleAt(groupCtx, loadStart.Add(r.Warmup)); err == nil {
			last, err = r.takeSampleAt(groupCtx, loadStart.Add(r.Warmup+r.Duration))
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	if err := waitUntilDrained(ctx, "after the load", r.ledger.countUnfinished); err != nil {
		return Result{}, err
	}
	return r.ledger.computeResult(first, last)
}

// probeQueues passes one batch through each queue, so that the load starts after all workers.
func (r *run) probeQueues(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(r.ProducerCount)
	for queueIndex := range QueueCount {
		group.Go(func() error {
			if err := r.acquireBacklog(groupCtx); err != nil {
				return err
			}
			return r.enqueueBatch(groupCtx, queueIndex, time.Time{})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return waitUntilDrained(ctx, "before the load", r.ledger.countUnfinished)
}

// runProducer counts latency from the call of Enqueue or, with a Rate, from its scheduled time.
func (r *run) runProducer(ctx context.Context, loadStart time.Time, submittedCount *atomic.Int64) error {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	batchSize := int64(r.BatchSize)
	for {
		if err := r.acquireBacklog(ctx); err != nil {
			return err
		}
		offset := time.Since(loadStart)
		if r.Rate > 0 {
			offset = time.Duration(float64(submittedCount.Add(batchSize)-batchSize) * float64(time.Second) / r.Rate)
		}
		if offset >= r.Warmup+r.Duration {
			r.ledger.backlog.Release(batchSize)
			return nil
		}
		submittedAt := loadStart.Add(offset)
		if err := sleepUntil(ctx, submittedAt); err != nil {
			return err
		}
		if offset < r.Warmup {
			submittedAt = time.Time{}
		}
		if err := r.enqueueBatch(ctx, queueSampler.DrawTenant(random), submittedAt); err != nil {
			return err
		}
	}
}

func (r *run) acquireBacklog(ctx context.Context) error {
	if err := r.ledger.backlog.Acquire(ctx, int64(r.BatchSize)); err != nil {
		return fmt.Errorf("wait for a backlog below %d jobs: %w", r.BacklogLimit, err)
	}
	return nil
}

func (r *run) enqueueBatch(ctx context.Context, queueIndex int, submittedAt time.Time) error {
	if err := r.system.Enqueue(ctx, queueIndex, r.ledger.addJobs(queueIndex, r.BatchSize, submittedAt)); err != nil {
		return fmt.Errorf("enqueue in queue %d: %w", queueIndex, err)
	}
	return nil
}

func waitUntilDrained(ctx context.Context, phase string, countUnfinished func(context.Context) (int, error)) error {
	for {
		jobCount, err := countUnfinished(ctx)
		if err != nil {
			return fmt.Errorf("count the unfinished jobs %s: %w", phase, err)
		}
		if jobCount == 0 {
			return nil
		}
		if err := sleepUntil(ctx, time.Now().Add(50*time.Millisecond)); err != nil {
			return fmt.Errorf("%d jobs are unfinished %s: %w", jobCount, phase, err)
		}
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
