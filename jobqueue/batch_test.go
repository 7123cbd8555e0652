package jobqueue_test

import (
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

// enqueueMany enqueues jobCount copies of job and returns their IDs.
func (f fixture) enqueueMany(txn *primakv.Txn, jobCount int, job jobqueue.Job) (ids []jobqueue.ID, err error) {
	for len(ids) < jobCount && err == nil {
		job.ID, job.Tenant = jobqueue.NewID(), tenant
		ids = append(ids, job.ID)
		_, err = f.queue.Enqueue(f.Context(), txn, job)
	}
	return ids, err
}

func (f fixture) enqueueBatch(jobCount int, job jobqueue.Job) (ids []jobqueue.ID) {
	require.NoError(f, f.update(func(txn *primakv.Txn) (err error) {
		ids, err = f.enqueueMany(txn, jobCount, job)
		return err
	}))
	return ids
}

func (f fixture) claimBatch(limit int) (claimed []jobqueue.ClaimedJob, err error) {
	f.readCounts()
	err = f.update(func(txn *primakv.Txn) (err error) {
		claimed, err = f.queue.ClaimBatch(f.Context(), txn, tenant, 0, epoch, limit)
		return err
	})
	return claimed, err
}

func testBatches(f fixture) {
	var expected []jobqueue.Entry
	for index := range byte(5) { // These IDs share partition 0 of the Finished index.
		job := f.enqueue(jobqueue.Job{ID: jobqueue.ID{1 + index}})
		expected = append(expected, jobqueue.Entry{State: jobqueue.Finished, Time: epoch, JobID: job.ID, Tenant: tenant})
	}
	for _, batch := range [][]jobqueue.Entry{expected[:3], expected[3:]} {
		claimed, err := f.claimBatch(3)
		require.NoError(f, err)
		require.Len(f, claimed, len(batch))
		for index, entry := range batch {
			finished, err := f.complete(claimed[index].Lease, epoch)
			require.NoError(f, err)
			require.Equal(f, entry, finished.Entry())
		}
	}
	_, err := f.claimBatch(3)
	require.ErrorIs(f, err, jobqueue.ErrEmpty)
	for _, limit := range []int{0, jobqueue.MaxBatchSize + 1} {
		_, err = f.claimBatch(limit)
		require.ErrorContains(f, err, "batch limit")
	}

	require.Equal(f, expected, f.listIndex(expected[0]))
	var deleted []jobqueue.Entry
	require.NoError(f, f.update(func(txn *primakv.Txn) (err error) {
		deleted, err = f.queue.DeleteOldestBatch(f.Context(), txn, jobqueue.Finished, 0, epoch, 4)
		return err
	}))
	require.Equal(f, expected[:4], deleted)
	require.Equal(f, jobqueue.Counts{jobqueue.Finished: 1}, f.readCounts())
	require.Len(f, f.listJobs(), 1)
}

// The 12 records exceed primakv.MaxTxnSize together.
func testBatchOfLargeJobs(f fixture) {
	for range 12 {
		f.enqueue(jobqueue.Job{Payload: make([]byte, 1000<<10)})
	}
	claimed, err := f.claimBatch(12)
	require.NoError(f, err)
	require.Len(f, claimed, 5)
}
