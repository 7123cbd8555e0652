package jobqueue_test

import (
	"context"
	"fmt"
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

// See journal/bug-counts-omit-a-first-version-partition.md.
func TestCountsIncludeTheFirstLegacyWriteToANewQueue(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())
	f.enqueueLegacyJob(jobqueue.ID{15: 200})
	counts, violation := f.getCounts()
	if violation == nil && counts[jobqueue.Ready] != 2 {
		violation = fmt.Errorf("GetCounts reports %d of 2 ready jobs", counts[jobqueue.Ready])
	}
	knownbug.ExpectRace(t, violation) // A background migration that is still running can find the partition.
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
