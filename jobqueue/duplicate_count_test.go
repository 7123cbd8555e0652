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

// The first version accepted a second Enqueue of an ID. With an equal ReadyAt, it rewrote the record and the
// entry, and added to the counter again.
func (f fixture) countDuplicate(partition string) {
	require.NoError(f, f.update(func(txn *primakv.Txn) error { return txn.Add([]byte(f.prefix+"{c"+partition+":"+tenant+"}r"), 1) }))
}

func (f fixture) getCorrectedCounts() (counts jobqueue.Counts, err error) {
	err = f.client.View(f.Context(), func(txn *primakv.Txn) (err error) {
		counts, err = f.queue.GetCounts(f.Context(), txn, tenant)
		return err
	})
	return counts, err
}

func TestDuplicateOfTheFirstVersionIsCountedOnce(t *testing.T) {
	f := fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{})
	f.enqueue(jobqueue.Job{})
	f.countDuplicate("0")
	f.requireClaim(epoch)
	for range 2 {
		counts, err := f.getCorrectedCounts()
		require.NoError(t, err)
		require.Equal(t, jobqueue.Counts{jobqueue.Running: 1}, counts)
		require.Equal(t, counts, f.readCounts())
	}
}

func TestConcurrentUsersCorrectADuplicateOnce(t *testing.T) {
	f := fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{})
	expected := jobqueue.Counts{jobqueue.Ready: int64(len(f.enqueueAsFirstVersion()))}
	f.countDuplicate("11")
	earlier, err := f.client.Begin(t.Context())
	require.NoError(t, err)

	var group errgroup.Group
	var results [8]jobqueue.Counts
	for index := range results {
		user := f.openQueue(jobqueue.Config{})
		group.Go(func() (err error) {
			results[index], err = user.getCorrectedCounts()
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, counts := range results {
		require.Equal(t, expected, counts)
	}
	require.Equal(t, expected, f.readCounts())
	require.Equal(t, uint8(1), f.readKey("{c11:" + tenant + "}r")[0])

	counts, err := f.queue.GetCounts(t.Context(), earlier, tenant)
	require.NoError(t, err)
	require.Equal(t, expected, counts, "in a snapshot that precedes the correction")
	require.NoError(t, earlier.Rollback(t.Context()))
}

func TestRecountCausesNoConflictOfItsCaller(t *testing.T) {
	f := fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{})
	f.enqueue(jobqueue.Job{})
	txn, err := f.client.Begin(t.Context())
	require.NoError(t, err)
	counts, err := f.queue.GetCounts(t.Context(), txn, tenant)
	require.NoError(t, err)
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, counts)
	_, err = f.queue.Enqueue(t.Context(), txn, jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant})
	require.NoError(t, err)
	require.NoError(t, txn.Commit(t.Context()))
}

func TestDuplicateIsCountedOnceWhileALockBlocksTheDiscovery(t *testing.T) {
	f := startQueue(t)
	expected := jobqueue.Counts{jobqueue.Ready: int64(len(f.enqueueAsFirstVersion()))}
	f.countDuplicate("11")
	f.lockCounter("a")
	counts, err := f.getCorrectedCounts()
	require.NoError(t, err)
	require.Equal(t, expected, counts)
}

func TestDuplicatesOfConsecutiveTenantsAreCountedOnce(t *testing.T) {
	const tenantCount = 20
	f := startQueue(t)
	for index := range tenantCount {
		name := fmt.Sprint("tenant", index)
		require.NoError(t, f.update(func(txn *primakv.Txn) error {
			if _, err := f.queue.Enqueue(t.Context(), txn, jobqueue.Job{ID: jobqueue.NewID(), Tenant: name}); err != nil {
				return err
			}
			return txn.Add([]byte(f.prefix+"{c0:"+name+"}r"), 1)
		}))
	}
	require.NoError(t, f.client.View(t.Context(), func(txn *primakv.Txn) error {
		for index := range tenantCount {
			counts, err := f.queue.GetCounts(t.Context(), txn, fmt.Sprint("tenant", index))
			if err != nil {
				return err
			}
			require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, counts, "tenant %d", index)
		}
		return nil
	}))
}

func TestCountsFailUntilTheRecountEnds(t *testing.T) {
	f := startQueue(t)
	f.enqueue(jobqueue.Job{})
	f.countDuplicate("0")
	holder := f.lockKey("{r0:" + tenant + "}")
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.client.View(ctx, func(txn *primakv.Txn) error {
		_, err := f.queue.GetCounts(ctx, txn, tenant)
		return err
	}), context.DeadlineExceeded)

	require.NoError(t, holder.Rollback(t.Context()))
	counts, err := f.getCorrectedCounts()
	require.NoError(t, err)
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, counts)
}
