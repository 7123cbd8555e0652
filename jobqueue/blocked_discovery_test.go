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

func TestCountsDoNotWaitForTheListingOfManyLockedCounters(t *testing.T) {
	const holderCount, lockCountPerHolder = 10, 5000 // Two scans per lock would far exceed wakeupTimeout.
	f := startQueue(t)
	expectedCount := int64(len(f.enqueueAsFirstVersion()))
	for holderIndex := range holderCount {
		holder, err := f.client.Begin(t.Context(), primakv.WithLockTTL(5*time.Minute))
		require.NoError(t, err)
		for index := range lockCountPerHolder {
			require.NoError(t, holder.Put(fmt.Appendf(nil, "%s{c1:other%d-%d}r", f.prefix, holderIndex, index), make([]byte, 8)))
		}
		_, err = holder.Prepare(t.Context())
		require.NoError(t, err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
	defer cancel()
	var counts jobqueue.Counts
	require.NoError(t, f.client.View(ctx, func(txn *primakv.Txn) (err error) {
		counts, err = f.queue.GetCounts(ctx, txn, tenant)
		return err
	}))
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: expectedCount}, counts)
}
