package jobqueue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
)

// The deletion of the record stands for a recovery that has lost it. See journal/bug-stale-entry-deletes-a-new-job.md.
func TestDeleteIfOfAStaleEntryKeepsTheNewJobInAnotherTxn(t *testing.T) {
	f, ctx := startQueue(t), t.Context()
	f.enqueue(jobqueue.Job{})
	_, lease := f.requireClaim(epoch)
	finished, err := f.complete(lease, epoch)
	require.NoError(t, err)
	require.NoError(t, f.update(func(txn *primakv.Txn) error { return txn.Delete(append([]byte(f.prefix+"j"), finished.ID[:]...)) }))
	f.restoreIntoNewCluster()
	f.enqueue(jobqueue.Job{ID: finished.ID})
	if err := f.update(func(txn *primakv.Txn) error { return f.queue.DeleteIf(ctx, &opaqueTxn{txn}, finished.Entry()) }); err != nil {
		require.ErrorIs(t, err, primakv.ErrConditionFailed)
	}
	err = f.update(func(txn *primakv.Txn) error {
		_, err := f.queue.GetJob(ctx, txn, finished.ID)
		return err
	})
	if err != nil {
		require.ErrorIs(t, err, primakv.ErrNotFound)
	}
	knownbug.Expect(t, err)
}

// See journal/bug-batch-reserves-jobs-it-does-not-take.md.
func TestBatchOfAnotherTxnReservesOnlyItsJobs(t *testing.T) {
	f := startQueue(t)
	jobs := f.enqueueLargeJobs()
	for range jobs {
		_, lease := f.requireClaim(epoch)
		_, err := f.complete(lease, epoch)
		require.NoError(t, err)
	}
	txn, err := f.client.Begin(t.Context())
	require.NoError(t, err)
	batch, err := f.queue.DeleteOldestBatch(t.Context(), &opaqueTxn{txn}, jobqueue.Finished, 0, epoch, jobqueue.MaxBatchSize)
	require.NoError(t, err)
	require.Len(t, batch, fullBatchCount)
	last := jobs[fullBatchCount]
	last.State = jobqueue.Finished
	if _, err = f.deleteOldest(last, epoch); err != nil {
		require.ErrorIs(t, err, jobqueue.ErrEmpty)
	}
	knownbug.ExpectRace(t, err) // On a busy machine, the reservation can expire first.
	require.NoError(t, txn.Rollback(t.Context()))
}

// See journal/bug-first-version-producer-after-migration.md.
func TestClaimFindsANewPartitionOfTheFirstVersionWithoutMaintenance(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	f.requireClaim(epoch)
	f.enqueueLegacyJob(jobqueue.ID{15: 200})
	require.EqualValues(t, 1, f.readCounts()[jobqueue.Ready])
	claimJob := func() error {
		_, _, err := f.claim(200%f.queue.PartitionCount(tenant), epoch)
		return err
	}
	violation := claimJob()
	knownbug.Expect(t, violation)
	require.ErrorIs(t, violation, jobqueue.ErrEmpty)

	_, _, err := f.requeueStalled(jobqueue.Lease{}, epoch)
	require.ErrorIs(t, err, jobqueue.ErrEmpty)
	require.Eventually(t, func() bool { return claimJob() == nil }, wakeupTimeout, 10*time.Millisecond)
}
