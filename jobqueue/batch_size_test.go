package jobqueue_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func TestBatchSize(t *testing.T) {
	runSubtests(t, map[string]func(fixture){
		"long tenant":      testBatchWithLongTenant,
		"large payloads":   testBatchReadsWhatItReturns,
		"growing payloads": testBatchAfterPayloadsHaveGrown,
		"conditional ends": testLargestBatchEndsInOneTxn,
		"small payloads":   testBatchOfSmallJobsReadsOnce,
	})
}

func testBatchWithLongTenant(f fixture) {
	const jobCount = 600
	longTenant := strings.Repeat("t", 6000)
	for range jobCount / 100 {
		require.NoError(f, f.update(func(txn *primakv.Txn) (err error) {
			for index := 0; index < 100 && err == nil; index++ {
				_, err = f.queue.Enqueue(f.Context(), txn, jobqueue.Job{ID: jobqueue.NewID(), Tenant: longTenant})
			}
			return err
		}))
	}
	for claimedCount := 0; claimedCount < jobCount; {
		claimed, err := f.queue.WaitAndClaim(f.Context(), f.client, longTenant, jobqueue.MaxBatchSize)
		require.NoError(f, err)
		claimedCount += len(claimed)
	}
}

// claimCounted returns the reads of the attempt that committed.
func (f fixture) claimCounted(limit int) (claimed []jobqueue.ClaimedJob, counting *countingTxn) {
	f.readCounts()
	require.NoError(f, f.update(func(txn *primakv.Txn) (err error) {
		counting = &countingTxn{Txn: txn}
		claimed, err = f.queue.ClaimBatch(f.Context(), counting, tenant, 0, epoch, limit)
		return err
	}))
	return claimed, counting
}

func testBatchReadsWhatItReturns(f fixture) {
	const payloadSize = 1000 << 10
	for range 20 {
		f.enqueue(jobqueue.Job{Payload: make([]byte, payloadSize)})
	}
	for range 2 {
		claimed, counting := f.claimCounted(jobqueue.MaxBatchSize)
		require.Less(f, counting.byteCount, (len(claimed)+2)*payloadSize)
	}
}

func testBatchAfterPayloadsHaveGrown(f fixture) {
	const payloadSize = 1000 << 10
	f.enqueueBatch(2, jobqueue.Job{})
	f.claimCounted(jobqueue.MaxBatchSize)
	for range 20 {
		f.enqueue(jobqueue.Job{Payload: make([]byte, payloadSize)})
	}
	txn, err := f.client.Begin(f.Context()) // A rerun of the claim would know the new size.
	require.NoError(f, err)
	f.readCounts()
	counting := &countingTxn{Txn: txn}
	claimed, err := f.queue.ClaimBatch(f.Context(), counting, tenant, 0, epoch, jobqueue.MaxBatchSize)
	require.NoError(f, err)
	require.LessOrEqual(f, counting.byteCount, (len(claimed)+2)*payloadSize, "a claim of %d jobs", len(claimed))
	require.NoError(f, txn.Rollback(f.Context()))
}

func testBatchOfSmallJobsReadsOnce(f fixture) {
	f.enqueueBatch(400, jobqueue.Job{Payload: make([]byte, 100)})
	claimed, _ := f.claimCounted(200)
	require.Len(f, claimed, 200)
	claimed, counting := f.claimCounted(200)
	require.Len(f, claimed, 200)
	require.Equal(f, 1, counting.readCount)
}

func testLargestBatchEndsInOneTxn(f fixture) {
	const jobCount = 5
	for range jobCount {
		f.enqueue(jobqueue.Job{Payload: make([]byte, primakv.MaxValueSize-50)})
	}
	for completedCount := 0; completedCount < jobCount; {
		claimed, _ := f.claimCounted(jobqueue.MaxBatchSize)
		require.NoError(f, f.update(func(txn *primakv.Txn) (err error) {
			for index := 0; index < len(claimed) && err == nil; index++ {
				_, err = f.queue.CompleteIf(f.Context(), txn, claimed[index], epoch)
			}
			return err
		}))
		completedCount += len(claimed)
	}
	require.Equal(f, jobqueue.Counts{jobqueue.Finished: jobCount}, f.readCounts())
}
