package jobqueue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
)

// remoteTxn passes no value of a context to the Go client, like a Txn that calls the gateway.
type remoteTxn struct{ *opaqueTxn }

func (t remoteTxn) BatchGet(_ context.Context, keys [][]byte) ([][]byte, error) {
	return t.opaqueTxn.BatchGet(context.Background(), keys)
}

// See journal/bug-batch-reserves-jobs-it-does-not-take.md.
func TestBatchOfARemoteTxnReservesOnlyItsJobs(t *testing.T) {
	f := startQueue(t)
	jobs := f.enqueueLargeJobs()
	f.completeJobs(jobs)
	txn, err := f.client.Begin(t.Context())
	require.NoError(t, err)
	batch, err := f.queue.DeleteOldestBatch(t.Context(), remoteTxn{&opaqueTxn{txn}}, jobqueue.Finished, 0, epoch, jobqueue.MaxBatchSize)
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
