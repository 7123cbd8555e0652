package jobqueue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// wakeupTimeout detects a lost wake-up, not a slow one.
const wakeupTimeout = 30 * time.Second

// startWorkers returns once each of workerCount workers has made its first attempt. Each claims one job.
func (f fixture) startWorkers(workerCount int) (receiveJob func() jobqueue.Job) {
	jobs, errs := make(chan jobqueue.Job, workerCount), make(chan error, workerCount)
	expectedAttemptCount := f.queue.ClaimAttemptCount() + int64(workerCount)
	for range workerCount {
		go func() {
			claimed, err := f.queue.WaitAndClaim(f.Context(), f.client, tenant, 1)
			if errs <- err; err == nil {
				jobs <- claimed[0].Job
			}
		}()
		f.Cleanup(func() {
			if err := <-errs; err != nil {
				assert.ErrorIs(f, err, context.Canceled)
			}
		})
	}
	require.Eventually(f, func() bool { return f.queue.ClaimAttemptCount() >= expectedAttemptCount }, wakeupTimeout, time.Millisecond)
	return func() (job jobqueue.Job) {
		select {
		case job = <-jobs:
		case <-time.After(wakeupTimeout):
			require.FailNow(f, "no worker claimed a job")
		}
		return job
	}
}

func TestWaitAndClaim(t *testing.T) {
	client := primakvtest.StartCluster(t)
	for name, run := range map[string]func(fixture){
		"all partitions":    testWaitCoversAllPartitions,
		"added partitions":  testWaitCoversAddedPartitions,
		"delayed jobs":      testWaitForDelayedJobs,
		"one wake-up":       testOneJobWakesOneWorker,
		"abandoned claims":  testWakeupAfterAbandonedClaim,
		"unclaimable heads": testWaitSkipsUnclaimableJobs,
		"invalid input":     testWaitErrors,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(fixture{T: t, client: client}.openQueue(jobqueue.Config{Prefix: name + "/"}))
		})
	}
}

func testWaitCoversAllPartitions(f fixture) {
	f = f.openQueue(jobqueue.Config{Prefix: f.prefix, Partitions: map[string]int{tenant: 8}})
	for partition := range byte(8) {
		receiveJob := f.startWorkers(1)
		require.Equal(f, f.enqueue(jobqueue.Job{ID: jobqueue.ID{1, 15: partition}}).ID, receiveJob().ID)
	}
}

func testWaitCoversAddedPartitions(f fixture) {
	receiveJob := f.startWorkers(1)
	time.Sleep(100 * time.Millisecond) // The worker has usually read the counts by then, and needs the refresh.
	producer := f.openQueue(jobqueue.Config{Prefix: f.prefix, Partitions: map[string]int{tenant: 4}})
	require.Equal(f, producer.enqueue(jobqueue.Job{ID: jobqueue.ID{15: 3}}).ID, receiveJob().ID)
}

func testWaitForDelayedJobs(f fixture) {
	f.enqueue(jobqueue.Job{ReadyAt: epoch})
	receiveJob := f.startWorkers(2)
	for _, delay := range []time.Duration{300 * time.Millisecond, 100 * time.Millisecond} {
		f.enqueue(jobqueue.Job{ReadyAt: time.Now().Add(delay)})
	}
	for range 2 {
		require.False(f, receiveJob().ReadyAt.After(time.Now()))
	}
}

func testOneJobWakesOneWorker(f fixture) {
	const workerCount = 200
	receiveJob, startedAt := f.startWorkers(workerCount), time.Now()
	f.enqueue(jobqueue.Job{})
	receiveJob()
	// On a busy machine, another worker is woken for each 500 ms that the first one takes.
	require.LessOrEqual(f, f.queue.ClaimAttemptCount()-workerCount, 3+int64(time.Since(startedAt)/(500*time.Millisecond)))
}

func testWakeupAfterAbandonedClaim(f fixture) {
	for _, abandon := range []func(*primakv.Txn) error{
		func(*primakv.Txn) error { return nil }, // The reservation expires.
		func(txn *primakv.Txn) error { return txn.Rollback(f.Context()) },
		func(txn *primakv.Txn) error {
			return primakvtest.Abandon(f.Context(), txn, primakvtest.AfterFullPrewrite)
		},
	} {
		job := f.enqueue(jobqueue.Job{})
		f.readCounts()
		txn, err := f.client.Begin(f.Context())
		require.NoError(f, err)
		_, _, err = f.queue.Claim(f.Context(), txn, tenant, 0, epoch)
		require.NoError(f, err)
		receiveJob := f.startWorkers(1)
		if err := abandon(txn); err != nil {
			require.ErrorIs(f, err, primakv.ErrConflict, "the reservation may expire first")
		}
		require.Equal(f, job.ID, receiveJob().ID)
	}
}

func testWaitSkipsUnclaimableJobs(f fixture) {
	unreadable := f.enqueue(jobqueue.Job{})
	f.putKey("j"+string(unreadable.ID[:]), "?")
	receiveJob := f.startWorkers(1)
	require.Eventually(f, func() bool { return f.readCounts() == jobqueue.Counts{jobqueue.Dead: 1} }, wakeupTimeout, time.Millisecond)
	f.enqueue(jobqueue.Job{Deadline: time.Unix(1, 0)})
	require.Equal(f, f.enqueue(jobqueue.Job{}).ID, receiveJob().ID)
	require.Equal(f, jobqueue.Counts{jobqueue.Running: 1, jobqueue.Dead: 2}, f.readCounts())
}

func testWaitErrors(f fixture) {
	_, err := f.queue.WaitAndClaim(f.Context(), f.client, "", 1)
	require.ErrorContains(f, err, `tenant is ""`)
	_, err = f.queue.WaitAndClaim(f.Context(), f.client, tenant, 0)
	require.ErrorContains(f, err, "batch limit is 0")
	ctx, cancel := context.WithTimeout(f.Context(), 20*time.Millisecond)
	defer cancel()
	_, err = f.queue.WaitAndClaim(ctx, f.client, tenant, 1)
	require.ErrorIs(f, err, context.DeadlineExceeded)
}
