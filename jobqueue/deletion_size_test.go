package jobqueue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// finishJobs puts all jobs into partition 0 of the Finished index.
func (f fixture) finishJobs(jobCount, payloadSize int) {
	for index := range jobCount {
		require.NoError(f, f.update(func(txn *primakv.Txn) error {
			if _, err := f.queue.Enqueue(f.Context(), txn, jobqueue.Job{ID: jobqueue.ID{1, byte(index)}, Tenant: tenant, ReadyAt: epoch, Payload: make([]byte, payloadSize)}); err != nil {
				return err
			}
			_, lease, err := f.queue.Claim(f.Context(), txn, tenant, 0, epoch)
			if err == nil {
				_, err = f.queue.Complete(f.Context(), txn, lease, epoch)
			}
			return err
		}))
	}
	require.Equal(f, jobqueue.Counts{jobqueue.Finished: int64(jobCount)}, f.readCounts())
}

func TestDeletionAfterPayloadsHaveGrownReadsABoundedSize(t *testing.T) {
	const payloadSize, maxReadCount = 256 << 10, 32
	f := fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{Prefix: t.Name()})
	f.finishJobs(2, 1)
	require.NoError(t, f.update(func(txn *primakv.Txn) error {
		_, err := f.queue.DeleteOldestBatch(t.Context(), txn, jobqueue.Finished, 0, epoch, jobqueue.MaxBatchSize)
		return err
	}))
	f.finishJobs(3*maxReadCount, payloadSize)

	txn, err := f.client.Begin(t.Context()) // A rerun of the deletion would know the new size.
	require.NoError(t, err)
	counting := &countingTxn{Txn: txn}
	deleted, err := f.queue.DeleteOldestBatch(t.Context(), counting, jobqueue.Finished, 0, epoch, jobqueue.MaxBatchSize)
	require.NoError(t, err)
	require.Less(t, counting.byteCount, (maxReadCount+1)*payloadSize, "a deletion of %d jobs", len(deleted))
	require.NoError(t, txn.Rollback(t.Context()))
}
