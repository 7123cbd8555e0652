package jobqueue_test

import (
	"errors"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func (f fixture) heartbeatIf(lease jobqueue.Lease, now time.Time) (renewed jobqueue.Lease, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		renewed, err = f.queue.HeartbeatIf(f.Context(), txn, lease, now)
		return err
	})
	return renewed, err
}

func (f fixture) completeIf(job jobqueue.Job, lease jobqueue.Lease) (finished jobqueue.Job, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		finished, err = f.queue.CompleteIf(f.Context(), txn, jobqueue.ClaimedJob{Job: job, Lease: lease}, epoch)
		return err
	})
	return finished, err
}

func (f fixture) deleteIf(entry jobqueue.Entry) error {
	return f.update(func(txn *primakv.Txn) error { return f.queue.DeleteIf(f.Context(), txn, entry) })
}

func testLifeCycleWithoutReads(f fixture) {
	f.enqueue(jobqueue.Job{Payload: []byte("payload"), Deadline: epoch.Add(time.Hour)})
	firstJob, firstLease := f.requireClaim(epoch)
	require.NoError(f, f.update(func(txn *primakv.Txn) error {
		_, err := f.queue.RetryIf(f.Context(), txn, jobqueue.ClaimedJob{Job: firstJob, Lease: firstLease}, epoch, 0)
		return err
	}))
	require.Equal(f, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())

	job, lease := f.requireClaim(epoch)
	renewed, err := f.heartbeatIf(lease, epoch.Add(time.Second))
	require.NoError(f, err)
	_, err = f.heartbeatIf(lease, epoch)
	require.ErrorIs(f, err, primakv.ErrConditionFailed)
	changed := job
	changed.Payload = []byte("other")
	for _, stale := range []jobqueue.ClaimedJob{{Job: firstJob, Lease: firstLease}, {Job: job, Lease: lease}, {Job: changed, Lease: renewed}} {
		_, err = f.completeIf(stale.Job, stale.Lease)
		require.ErrorIs(f, err, primakv.ErrConditionFailed)
	}
	_, err = f.completeIf(job, jobqueue.Lease{})
	require.ErrorIs(f, err, primakv.ErrInvalidArgument)
	require.ErrorContains(f, f.deleteIf(renewed.Entry()), "state is running")
	require.Equal(f, jobqueue.Counts{jobqueue.Running: 1}, f.readCounts())

	finished, err := f.completeIf(job, renewed)
	require.NoError(f, err)
	require.Equal(f, []jobqueue.Job{finished}, f.listJobs())
	require.Empty(f, f.listIndex(renewed.Entry()))
	require.NoError(f, f.deleteIf(finished.Entry()))
	require.ErrorIs(f, f.deleteIf(finished.Entry()), primakv.ErrConditionFailed)
	require.Zero(f, f.readCounts())
	require.Empty(f, f.listJobs())
}

// Some of the jobs have their lease on the shard of their index entry, where no other conflict precedes the condition.
func testHeartbeatRacesWithLeaseChange(f fixture) {
	for range 32 {
		f.raceHeartbeats()
	}
}

func (f fixture) raceHeartbeats() {
	f.enqueue(jobqueue.Job{})
	_, lease := f.requireClaim(epoch)
	heartbeatDuring := func(change func() error) error {
		changeOnce := sync.OnceValue(change)
		return f.update(func(txn *primakv.Txn) error {
			_, err := f.queue.Heartbeat(f.Context(), txn, lease, epoch.Add(time.Minute))
			return errors.Join(err, changeOnce())
		})
	}
	require.NoError(f, heartbeatDuring(func() error {
		_, err := f.heartbeat(lease, epoch.Add(time.Second))
		return err
	}))
	require.ErrorIs(f, heartbeatDuring(func() error {
		_, err := f.complete(lease, epoch)
		return err
	}), jobqueue.ErrLeaseLost)
}
