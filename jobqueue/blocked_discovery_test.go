package jobqueue_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

func startQueue(t *testing.T) fixture {
	return fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{Prefix: "mail/"})
}

func (f fixture) callGetStoredCounts(ctx context.Context, countedTenant string) error {
	return f.client.View(ctx, func(txn *primakv.Txn) error {
		_, err := f.queue.GetStoredCounts(ctx, txn, countedTenant)
		return err
	})
}

func TestCountsOfManyTenantsShareOneScanWhileALockBlocksTheDiscovery(t *testing.T) {
	const tenantCount, callerCount = 3000, 50 // A read of all partitions of each tenant would far exceed wakeupTimeout.
	f := startQueue(t)
	f.lockCounter("a")
	ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(callerCount)
	for index := range tenantCount {
		calls.Go(func() error { return f.callGetStoredCounts(ctx, fmt.Sprint("tenant", index)) })
	}
	require.NoError(t, calls.Wait())
}

func TestCountsIncludeFirstVersionPartitionsBetweenLocks(t *testing.T) {
	f := startQueue(t)
	for _, partition := range []int{1, 2, 5, 50, 998, 999, 9999} {
		f.lockKey(fmt.Sprintf("{c%d:a}r", partition))
		f.lockKey(fmt.Sprintf("{c%d:z}r", partition))
	}
	testFirstVersionCounts(f, func(name string) { f.lockPartitionCount(name) })
}

func TestCountsIncludeAFirstVersionPartitionWhoseCounterWasLocked(t *testing.T) {
	f := startQueue(t)
	expectedCount := int64(len(f.enqueueAsFirstVersion()))
	f.lockCounter("a")
	holder := f.lockKey("{c11:" + tenant + "}r")
	require.NoError(t, f.callGetStoredCounts(t.Context(), "idle"))
	require.NoError(t, holder.Rollback(t.Context()))
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: expectedCount}, f.readCounts())
}

// lockManyCounters locks 5,000 counters in each of 10 transactions. Two scans per lock would far exceed wakeupTimeout.
func (f fixture) lockManyCounters(partitionCount int) {
	const holderCount, lockCountPerHolder = 10, 5000
	for holderIndex := range holderCount {
		holder, err := f.client.Begin(f.Context(), primakv.WithLockTTL(5*time.Minute))
		require.NoError(f, err)
		for index := range lockCountPerHolder {
			key := fmt.Appendf(nil, "%s{c%d:other%d-%d}r", f.prefix, 1+index%partitionCount, holderIndex, index)
			require.NoError(f, holder.Put(key, make([]byte, 8)))
		}
		_, err = holder.Prepare(f.Context())
		require.NoError(f, err)
	}
}

func TestCountsDoNotWaitForTheListingOfManyLockedCounters(t *testing.T) {
	for _, partitionCount := range []int{1, 5000} {
		t.Run(fmt.Sprint(partitionCount, " partitions"), func(t *testing.T) { testCountsWithManyLockedCounters(t, partitionCount) })
	}
}

func testCountsWithManyLockedCounters(t *testing.T, partitionCount int) {
	f := startQueue(t)
	expectedCount := int64(len(f.enqueueAsFirstVersion()))
	f.countDuplicate("11")
	f.lockManyCounters(partitionCount)

	ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
	defer cancel()
	var counts jobqueue.Counts
	require.NoError(t, f.client.View(ctx, func(txn *primakv.Txn) (err error) {
		counts, err = f.queue.GetCounts(ctx, txn, tenant)
		return err
	}))
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: expectedCount}, counts)
}

func TestCountsOfManyTenantsDoNotWaitForManyLockedCounters(t *testing.T) {
	const tenantCount, lockedPartitionCount = 100, 3
	f := startQueue(t)
	// The counters are before and after the locks of their partition, and in partitions without locks.
	formatTenant := func(index int) string { return fmt.Sprint([]string{"a", "z"}[index%2], index) }
	require.NoError(t, f.update(func(txn *primakv.Txn) (err error) {
		for index := 0; index < tenantCount && err == nil; index++ {
			err = txn.Add(fmt.Appendf(nil, "%s{c%d:%s}f", f.prefix, index/2, formatTenant(index)), 1)
		}
		return err
	}))
	f.lockManyCounters(lockedPartitionCount)

	ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
	defer cancel()
	require.NoError(t, f.client.View(ctx, func(txn *primakv.Txn) error {
		for index := range tenantCount {
			counts, err := f.queue.GetCounts(ctx, txn, formatTenant(index))
			if err != nil {
				return err
			}
			require.Equal(t, jobqueue.Counts{jobqueue.Finished: 1}, counts, "tenant %s", formatTenant(index))
		}
		return nil
	}))
}

func TestCountsIgnoreAFailedListingAfterTheReadOfTheirTenant(t *testing.T) {
	f := startQueue(t)
	expectedCount := int64(len(f.enqueueAsFirstVersion()))
	f.lockCounter("a")
	// The read starts after 1 s. The lock delays its end until the call waits for the listing again.
	holder := f.lockKey("{c9999:" + tenant + "}r")
	defer time.AfterFunc(2300*time.Millisecond, func() { _ = holder.Rollback(t.Context()) }).Stop()
	f.queue.FailListingAfterCounterRead(t.Context(), f.client, tenant)
	require.NoError(t, f.client.View(t.Context(), func(txn *primakv.Txn) error {
		counts, err := f.queue.GetStoredCounts(t.Context(), txn, tenant)
		if err != nil {
			require.NotContains(t, err.Error(), "the scan of the counters has failed")
			return err
		}
		require.Equal(t, jobqueue.Counts{jobqueue.Ready: expectedCount}, counts)
		return nil
	}))
}
