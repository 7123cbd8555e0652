package jobqueue_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func TestBatchReservesOnlyItsJobs(t *testing.T) {
	runSubtests(t, map[string]func(fixture){
		"claim":    testClaimWhileABatchReadsItsRecords,
		"deletion": func(f fixture) { testDeletionBesideAFullBatch(f, func(txn *primakv.Txn) jobqueue.Txn { return txn }) },
		"deletion in another Txn": func(f fixture) {
			testDeletionBesideAFullBatch(f, func(txn *primakv.Txn) jobqueue.Txn { return &opaqueTxn{txn} })
		},
	})
}

// The fifth payload of largePayloadSize fills a batch.
const largePayloadSize, fullBatchCount = 1000 << 10, 5

// enqueueLargeJobs returns one more job than a batch takes. All are in shared partition 0.
func (f fixture) enqueueLargeJobs() (jobs []jobqueue.Job) {
	for index := range fullBatchCount + 1 {
		jobs = append(jobs, f.enqueue(jobqueue.Job{ID: jobqueue.ID{byte(1 + index)}, Payload: make([]byte, largePayloadSize)}))
	}
	f.readCounts()
	return jobs
}

func (f fixture) completeJobs(jobs []jobqueue.Job) {
	for range jobs {
		_, lease := f.requireClaim(epoch)
		_, err := f.complete(lease, epoch)
		require.NoError(f, err)
	}
}

// requireNoReservation claims jobs until it gets job. It gets others first if their reservations have expired.
func (f fixture) requireNoReservation(job jobqueue.Job) {
	for claimed, _ := f.requireClaim(epoch); claimed.ID != job.ID; {
		claimed, _ = f.requireClaim(epoch)
	}
}

// interceptedReadTxn calls beforeRead at the start of each BatchGet.
type interceptedReadTxn struct {
	*primakv.Txn
	beforeRead func()
}

func (t interceptedReadTxn) BatchGet(ctx context.Context, keys [][]byte) ([][]byte, error) {
	t.beforeRead()
	return t.Txn.BatchGet(ctx, keys)
}

func testClaimWhileABatchReadsItsRecords(f fixture) {
	jobs := f.enqueueLargeJobs()
	txn, err := f.client.Begin(f.Context())
	require.NoError(f, err)
	intercepted := interceptedReadTxn{txn, sync.OnceFunc(func() { f.requireNoReservation(jobs[fullBatchCount]) })}
	batch, err := f.queue.ClaimBatch(f.Context(), intercepted, tenant, 0, epoch, jobqueue.MaxBatchSize)
	require.NoError(f, err)
	require.Len(f, batch, fullBatchCount)
	require.NoError(f, txn.Rollback(f.Context()))
}

func testDeletionBesideAFullBatch(f fixture, wrap func(*primakv.Txn) jobqueue.Txn) {
	jobs := f.enqueueLargeJobs()
	f.completeJobs(jobs)
	txn, err := f.client.Begin(f.Context())
	require.NoError(f, err)
	batch, err := f.queue.DeleteOldestBatch(f.Context(), wrap(txn), jobqueue.Finished, 0, epoch, jobqueue.MaxBatchSize)
	require.NoError(f, err)
	require.Len(f, batch, fullBatchCount)

	last, hasExpiredReservation := jobs[fullBatchCount], false
	for last.State = jobqueue.Finished; ; hasExpiredReservation = true {
		deleted, err := f.deleteOldest(last, epoch)
		if require.NoError(f, err); deleted.JobID == last.ID {
			break
		}
	}
	if err := txn.Commit(f.Context()); hasExpiredReservation {
		require.ErrorIs(f, err, primakv.ErrConflict)
	} else {
		require.NoError(f, err, "the batch does not depend on the entry that it has released")
	}
}

// The batch reads the records of all jobs at once, because their entries have no sizes and the payloads of the previous batch were small.
func TestFullBatchDependsOnlyOnTheRecordsOfItsJobsAndOfItsCaller(t *testing.T) {
	runCase := func(readsBefore, readsAfter bool, expected error) func(fixture) {
		return func(f fixture) {
			f.completeJobs([]jobqueue.Job{f.enqueue(jobqueue.Job{ID: jobqueue.ID{1}}), f.enqueue(jobqueue.Job{ID: jobqueue.ID{2}})})
			require.NoError(f, f.update(func(txn *primakv.Txn) error {
				_, err := f.queue.DeleteOldestBatch(f.Context(), txn, jobqueue.Finished, 0, epoch, jobqueue.MaxBatchSize)
				return err
			}))
			jobs := f.enqueueLargeJobs()
			f.completeJobs(jobs)
			last := jobs[fullBatchCount]
			txn, err := f.client.Begin(f.Context())
			require.NoError(f, err)
			readLastJob := func(isEnabled bool) {
				if isEnabled {
					_, err := f.queue.GetJob(f.Context(), txn, last.ID)
					require.NoError(f, err)
				}
			}
			readLastJob(readsBefore)
			batch, err := f.queue.DeleteOldestBatch(f.Context(), txn, jobqueue.Finished, 0, epoch, jobqueue.MaxBatchSize)
			require.NoError(f, err)
			require.Len(f, batch, fullBatchCount)
			readLastJob(readsAfter)
			last.State, last.EndedAt = jobqueue.Finished, epoch
			require.NoError(f, f.deleteIf(last.Entry()))
			require.ErrorIs(f, txn.Commit(f.Context()), expected)
		}
	}
	runSubtests(t, map[string]func(fixture){
		"no read of the caller": runCase(false, false, nil),
		"earlier read":          runCase(true, false, primakv.ErrConflict),
		"later read":            runCase(false, true, primakv.ErrConflict),
	})
}
