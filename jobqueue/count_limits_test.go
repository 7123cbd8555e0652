package jobqueue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
)

func TestCountsIncludeANewPartitionOfTheFirstVersion(t *testing.T) {
	f := startQueue(t)
	f.enqueueAsFirstVersion()
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 2}, f.readCounts())
	f.enqueueLegacyJob(jobqueue.ID{15: 200})
	counts, err := f.getCounts()
	require.NoError(t, err)
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 3}, counts)
}

func TestCountsOfANewQueueIncludeANewPartitionOfAKnownFirstVersionProducer(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	f.enqueueLegacyJob(jobqueue.ID{15: 5})
	require.NoError(t, f.queue.DiscoverPartitions(t.Context(), f.client))
	f.enqueueLegacyJob(jobqueue.ID{15: 200})
	counts, err := f.getCounts()
	require.NoError(t, err)
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 3}, counts)
}

func TestCountsIncludeTheFirstLegacyWriteToANewQueue(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())
	f.enqueueLegacyJob(jobqueue.ID{15: 200})
	counts, err := f.getCounts()
	require.NoError(t, err)
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 2}, counts)
}

func TestMigratedQueueIsCountedBesideLockedCountersOfOtherTenants(t *testing.T) {
	f := startQueue(t)
	f.enqueueAsFirstVersion()
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	for _, partition := range []byte{15, 200} { // Their counters are between the locked ones.
		f.enqueueLegacyJob(jobqueue.ID{15: partition})
	}
	for _, suffix := range []string{"{c0:a}r", "{c2:a}r", "{c9:z}x"} {
		f.lockKey(suffix)
	}
	ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
	defer cancel()
	for _, run := range []func(context.Context, func(*primakv.Txn) error, ...primakv.TxnOption) error{f.client.View, f.client.Update} {
		var counts jobqueue.Counts
		require.NoError(t, run(ctx, func(txn *primakv.Txn) (err error) {
			counts, err = f.queue.GetCounts(ctx, txn, tenant)
			return err
		}))
		require.Equal(t, jobqueue.Counts{jobqueue.Ready: 4}, counts)
	}
}

func TestCountsWaitForAPreparedFirstWriteOfTheirTenantToANewPartition(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	holder := f.lockKey("{c200:" + tenant + "}r")
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.client.View(ctx, func(txn *primakv.Txn) error {
		_, err := f.queue.GetCounts(ctx, txn, tenant)
		return err
	}), context.DeadlineExceeded)

	require.NoError(t, holder.Commit(t.Context()))
	counts, err := f.getCounts()
	require.NoError(t, err)
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1 + 8}, counts)
}

func TestCountsOfANewQueueNeedNoCounterOfAnotherTenant(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	f.lockCounter("a")
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())
}

// See journal/bug-lock-blocks-counts-of-an-unmigrated-queue.md.
func TestUnmigratedQueueIsCountedBesideALockedCounterOfAnotherTenant(t *testing.T) {
	f := startQueue(t)
	f.enqueueAsFirstVersion()
	f.lockCounter("a")
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond) // The lock lasts for 5 minutes.
	defer cancel()
	knownbug.Expect(t, f.client.View(ctx, func(txn *primakv.Txn) error {
		_, err := f.queue.GetCounts(ctx, txn, tenant)
		return err
	}))
}

// See journal/bug-counts-queue-all-tenants-on-one-range.md.
func TestCountsConflictWithNoLegacyCounterOfAnotherTenant(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	txn, err := f.client.Begin(t.Context())
	require.NoError(t, err)
	_, err = f.queue.GetCounts(t.Context(), txn, tenant)
	require.NoError(t, err)
	require.NoError(t, txn.Put([]byte("quota"), nil))
	require.NoError(t, f.client.Update(t.Context(), func(other *primakv.Txn) error { return other.Add([]byte(f.prefix+"{c0:other}r"), 1) }))
	violation := txn.Commit(t.Context())
	if violation != nil {
		require.ErrorIs(t, violation, primakv.ErrConflict)
	}
	knownbug.Expect(t, violation)
}
