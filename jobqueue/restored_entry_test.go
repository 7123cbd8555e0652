package jobqueue_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/backup"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// The backup follows a recovery that has lost the record of a finished job, and precedes Repair.
func TestDeleteIfOfAStaleEntryKeepsTheNewJobInARestoredCluster(t *testing.T) {
	f, ctx := startQueue(t), t.Context()
	f.enqueue(jobqueue.Job{})
	_, lease := f.requireClaim(epoch)
	var finished jobqueue.Job
	err := f.update(func(txn *primakv.Txn) (err error) {
		finished, err = f.queue.Complete(ctx, txn, lease, time.Now())
		return err
	})
	require.NoError(t, err)
	require.NoError(t, f.update(func(txn *primakv.Txn) error { return txn.Delete(append([]byte(f.prefix+"j"), finished.ID[:]...)) }))

	f.restoreIntoNewCluster()
	f.enqueue(jobqueue.Job{ID: finished.ID})
	require.ErrorIs(t, f.deleteIf(finished.Entry()), primakv.ErrConditionFailed)
	job, _ := f.requireClaim(epoch)
	require.Equal(t, finished.ID, job.ID)
}

// The deletion of the record stands for a recovery that has lost it.
func TestDeleteIfOfAStaleEntryKeepsTheNewJobInAnotherTxn(t *testing.T) {
	f, ctx := startQueue(t), t.Context()
	deleteEntry := func(entry jobqueue.Entry) error {
		return f.update(func(txn *primakv.Txn) error { return f.queue.DeleteIf(ctx, &opaqueTxn{txn}, entry) })
	}
	f.enqueue(jobqueue.Job{})
	_, lease := f.requireClaim(epoch)
	finished, err := f.complete(lease, epoch)
	require.NoError(t, err)
	require.NoError(t, f.update(func(txn *primakv.Txn) error { return txn.Delete(append([]byte(f.prefix+"j"), finished.ID[:]...)) }))
	f.restoreIntoNewCluster()
	f.enqueue(jobqueue.Job{ID: finished.ID})
	require.ErrorIs(t, deleteEntry(finished.Entry()), primakv.ErrConditionFailed)

	job, lease := f.requireClaim(epoch)
	require.Equal(t, finished.ID, job.ID)
	finished, err = f.complete(lease, epoch.Add(time.Second))
	require.NoError(t, err)
	require.NoError(t, deleteEntry(finished.Entry()))
}

// restoreIntoNewCluster replaces f.client.
func (f *fixture) restoreIntoNewCluster() {
	t, ctx := f.T, f.Context()
	path, options := filepath.Join(t.TempDir(), "backup"), backup.Options{Concurrency: 1, Timeout: time.Minute, OnProgress: func(int) {}}
	_, err := backup.Create(ctx, (*client.Client)(f.client), path, options)
	require.NoError(t, err)
	file, err := backup.Open(ctx, path, func(int) {})
	require.NoError(t, err)
	defer file.Close()
	f.client = primakvtest.StartCluster(t)
	require.NoError(t, file.Restore(ctx, (*client.Client)(f.client), options))
}
