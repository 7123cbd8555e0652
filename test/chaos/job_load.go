package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

const jobWorkerCount = 4

// jobLoad enqueues, claims and completes jobs. Each worker has its own tenant and one job at a time, so every result is known.
type jobLoad struct {
	*run
	queue       *jobqueue.Queue
	workers     errgroup.Group
	isStopping  atomic.Bool
	failedCount atomic.Int64
	// hasVersion4Nodes reports whether a node of version4Build may run.
	hasVersion4Nodes func() bool
}

func (r *run) startJobLoad(hasVersion4Nodes func() bool) (*jobLoad, error) {
	queue, err := jobqueue.New(jobqueue.Config{Prefix: r.keyPrefix + "jobs/", LeaseDuration: time.Hour})
	if err != nil {
		return nil, err
	}
	l := &jobLoad{run: r, queue: queue, hasVersion4Nodes: hasVersion4Nodes}
	for worker := range jobWorkerCount {
		l.workers.Go(func() error { return l.runWorker(fmt.Sprint("tenant-", worker)) })
	}
	return l, nil
}

func (l *jobLoad) stopAndVerify() error {
	l.isStopping.Store(true)
	return l.workers.Wait()
}

func (l *jobLoad) runWorker(tenant string) error {
	var expected, actual jobqueue.Counts
	for ; !l.isStopping.Load() && sleep(l.ctx, pollInterval) == nil; expected[jobqueue.Finished]++ {
		if err := l.runJob(jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant, Payload: []byte("payload"), MaxAttempts: 1}); err != nil {
			return fmt.Errorf("job of %s: %w", tenant, err)
		}
		l.addFigure("completed_jobs", 1)
	}
	err := l.commitOnce(func(ctx context.Context, txn *primakv.Txn) (err error) {
		actual, err = l.queue.GetCounts(ctx, txn, tenant)
		return err
	})
	if err == nil && actual != expected {
		err = fmt.Errorf("the counts of %s are %v, expected %v", tenant, actual, expected)
	}
	return err
}

func (l *jobLoad) runJob(job jobqueue.Job) error {
	if err := l.commitOnce(func(ctx context.Context, txn *primakv.Txn) error {
		_, err := l.queue.Enqueue(ctx, txn, job)
		return err
	}); err != nil {
		return err
	}
	var claimed jobqueue.Job
	var lease jobqueue.Lease
	if err := l.commitOnce(func(ctx context.Context, txn *primakv.Txn) (err error) {
		for partition := range l.queue.PartitionCount(job.Tenant) {
			if claimed, lease, err = l.queue.Claim(ctx, txn, job.Tenant, partition, time.Now()); !errors.Is(err, jobqueue.ErrEmpty) {
				break
			}
		}
		return err
	}); err != nil {
		return err
	}
	if claimed.ID != job.ID {
		return fmt.Errorf("claimed job %v, expected %v", claimed.ID, job.ID)
	}
	return l.commitOnce(func(ctx context.Context, txn *primakv.Txn) error {
		_, err := l.queue.Complete(ctx, txn, lease, time.Now())
		return err
	})
}

// commitOnce counts each failure of body, and repeats it once it is known to have aborted.
func (l *jobLoad) commitOnce(body func(context.Context, *primakv.Txn) error) (err error) {
	attemptCount := 0
	timeoutErr := l.waitUntil("a queue operation commits", func(ctx context.Context) error {
		var latest *primakv.Txn
		hadVersion4Nodes := l.hasVersion4Nodes()
		err = l.session.client.Update(ctx, func(txn *primakv.Txn) error {
			latest, attemptCount = txn, attemptCount+1
			return body(ctx, txn)
		})
		// The reservation of an attempt that has lost its connection lasts until its timeout. A node of
		// version4Build also skips a job whose entry is still locked.
		if errors.Is(err, jobqueue.ErrEmpty) && (attemptCount > 1 || hadVersion4Nodes || l.hasVersion4Nodes()) {
			return err
		}
		if err == nil || !isDocumentedFailure(err) {
			return nil
		}
		l.failedCount.Add(1)
		for errors.Is(err, primakv.ErrOutcomeUnknown) && sleep(ctx, pollInterval) == nil {
			switch outcome, _ := l.session.client.Abort(ctx, latest.ID()); outcome.State { // An error leaves it pending.
			case primakv.Committed:
				err = nil
			case primakv.Aborted:
				err = primakv.ErrTxnAborted
			}
		}
		return err
	})
	return errors.Join(timeoutErr, err)
}
