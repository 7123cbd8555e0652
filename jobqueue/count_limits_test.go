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

// See journal/bug-counts-omit-a-first-version-partition.md.
func TestCountsIncludeANewPartitionOfTheFirstVersion(t *testing.T) {
	f := startQueue(t)
	f.enqueueAsFirstVersion()
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 2}, f.readCounts())
	f.enqueueLegacyJob(jobqueue.ID{15: 200})
	counts, violation := f.getCounts()
	if violation == nil && counts[jobqueue.Ready] != 3 {
		violation = fmt.Errorf("GetCounts reports %d of 3 ready jobs", counts[jobqueue.Ready])
	}
	knownbug.ExpectRace(t, violation) // A background migration that is still running can find the partition.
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
