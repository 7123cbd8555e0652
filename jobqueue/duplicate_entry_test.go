package jobqueue_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
)

func TestRepairsWithTheSameAuditAddOneReadyEntry(t *testing.T) {
	f := startQueue(t).openPartitionedQueue(4)
	f.enqueue(jobqueue.Job{})
	const entryAndCounterMask = 0b110
	require.NoError(t, f.update(func(txn *primakv.Txn) error {
		_, err := f.queue.Enqueue(t.Context(), &lossyTxn{txn, entryAndCounterMask}, jobqueue.Job{ID: jobqueue.ID{15: 3}, Tenant: tenant})
		return err
	}))
	repairSuspects, err := f.queue.AuditJobs(t.Context(), f.client)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, repairSuspects())
		f.requireConsistent(tenant)
	}
}

func TestClaimBatchRemovesTheSecondEntryOfAJob(t *testing.T) {
	f := startQueue(t)
	// The first batch of a tenant takes several reads, so a duplicate can be in a later read than its original.
	const jobCount = 8
	var expected []jobqueue.ID
	for range jobCount {
		job := f.enqueue(jobqueue.Job{ReadyAt: epoch})
		expected = append(expected, job.ID)
		f.addSecondEntry(job)
	}
	claimed, err := f.claimBatch(2 * jobCount)
	require.NoError(t, err)
	var claimedIDs []jobqueue.ID
	for _, result := range claimed {
		claimedIDs = append(claimedIDs, result.Job.ID)
	}
	require.ElementsMatch(t, expected, claimedIDs)
	f.requireConsistent(tenant)
}

func (f fixture) addSecondEntry(job jobqueue.Job) {
	keys, entry := layout.Keys(f.prefix), layout.Entry(job.Entry())
	require.NoError(f, f.update(func(txn *primakv.Txn) error {
		require.NoError(f, txn.Add(keys.AppendCounter(nil, layout.Counter{State: jobqueue.Ready, Tenant: tenant}), 1))
		return txn.Put(keys.AppendReadyEntry(nil, entry, 0, time.Now().Add(time.Hour)), layout.AppendEntryValue(nil, entry, 0))
	}))
}

func TestClaimsOfOneBatchLeaseAJobWithTwoEntriesOnce(t *testing.T) {
	t.Parallel()
	f := startQueue(t)
	f.addSecondEntry(f.enqueue(jobqueue.Job{}))
	options := jobqueue.ClaimOptions{Tenant: tenant}
	require.Len(t, slices.Concat(f.claimTogether(options, options)...), 1)
	f.requireConsistent(tenant)
}
