package jobqueue_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/legacyqueue"
)

// lossyTxn drops writes, as a recovery with data loss does.
type lossyTxn struct {
	*primakv.Txn
	lossMask int // The lowest bit drops the next write.
}

func (t *lossyTxn) applyWrite(write func() error) error {
	isLost := t.lossMask&1 == 1
	if t.lossMask >>= 1; isLost {
		return nil
	}
	return write()
}

func (t *lossyTxn) Put(key, value []byte) error {
	return t.applyWrite(func() error { return t.Txn.Put(key, value) })
}

func (t *lossyTxn) PutIf(key, value, _ []byte) error { return t.Put(key, value) }

func (t *lossyTxn) Delete(key []byte) error {
	return t.applyWrite(func() error { return t.Txn.Delete(key) })
}

func (t *lossyTxn) Add(key []byte, delta int64) error {
	return t.applyWrite(func() error { return t.Txn.Add(key, delta) })
}

// The number of writes of each step of runLifeCycle.
var lifeCycleWriteCounts = []int{3, 6, 3, 7, 6, 6, 4}

// runLifeCycle runs the steps of a job of its own tenant through lastStep, of which it loses the writes of lossMask.
func (f fixture) runLifeCycle(txn *primakv.Txn, number, lastStep, lossMask int) (err error) {
	ctx, lossy := f.Context(), &lossyTxn{Txn: txn}
	job, lease := jobqueue.Job{ID: jobqueue.ID{0: 1, 14: byte(number >> 8), 15: byte(number)}, Tenant: fmt.Sprint("tenant", number)}, jobqueue.Lease{}
	claim := func() { _, lease, err = f.queue.Claim(ctx, lossy, job.Tenant, 0, epoch.Add(time.Hour)) }
	steps := []func(){
		func() { _, err = f.queue.Enqueue(ctx, lossy, job) },
		claim,
		func() { _, err = f.queue.Heartbeat(ctx, lossy, lease, epoch) },
		func() { _, _, err = f.queue.RequeueStalled(ctx, lossy, number, epoch.Add(time.Minute)) },
		claim,
		func() { _, err = f.queue.Complete(ctx, lossy, lease, epoch) },
		func() { _, err = f.queue.DeleteOldest(ctx, lossy, jobqueue.Finished, number, epoch) },
	}
	for step := 0; step <= lastStep && err == nil; step++ {
		if step == lastStep {
			lossy.lossMask = lossMask
		}
		steps[step]()
	}
	return err
}

// requireConsistent compares the leases, the indexes and the counters with the records. No worker may be running.
func (f fixture) requireConsistent(tenants ...string) {
	var expected, entries []jobqueue.Entry
	expectedCounts, runningIDs, leaseIDs := map[string]jobqueue.Counts{}, []jobqueue.ID{}, []jobqueue.ID{}
	for _, job := range f.listJobs() {
		counts := expectedCounts[job.Tenant]
		counts[job.State]++
		if expectedCounts[job.Tenant] = counts; job.State == jobqueue.Running {
			runningIDs = append(runningIDs, job.ID)
		} else {
			expected = append(expected, job.Entry())
		}
	}
	for _, lease := range f.listLeases() {
		expected, leaseIDs = append(expected, lease.Entry()), append(leaseIDs, lease.JobID)
	}
	require.Equal(f, runningIDs, leaseIDs)
	for _, pair := range f.listPairs() {
		for state := jobqueue.Ready; state <= jobqueue.Dead; state++ {
			if keys := layout.Keys(f.prefix); strings.HasPrefix(string(pair.Key), string(keys.IndexPrefix(state))) {
				entry, _ := keys.DecodeEntry(state, pair.Key, pair.Value)
				entries = append(entries, jobqueue.Entry(entry.Entry))
			}
		}
	}
	require.ElementsMatch(f, expected, entries)
	for _, name := range tenants {
		var counts jobqueue.Counts
		require.NoError(f, f.client.View(f.Context(), func(txn *primakv.Txn) (err error) {
			counts, err = f.queue.GetCounts(f.Context(), txn, name)
			return err
		}))
		require.Equal(f, expectedCounts[name], counts, name)
	}
}

// loseEverySubsetOfWrites returns the tenants of the jobs.
func (f fixture) loseEverySubsetOfWrites() (tenants []string) {
	for step, writeCount := range lifeCycleWriteCounts {
		for lossMask := range 1 << writeCount {
			require.NoError(f, f.update(func(txn *primakv.Txn) error { return f.runLifeCycle(txn, len(tenants), step, lossMask) }))
			tenants = append(tenants, fmt.Sprint("tenant", len(tenants)))
		}
	}
	return tenants
}

func TestRepairAfterEveryPartialOperation(t *testing.T) {
	f := startQueue(t)
	tenants := f.loseEverySubsetOfWrites()
	jobCount := len(f.listJobs())
	require.NoError(t, f.queue.Repair(t.Context(), f.client))
	f.requireConsistent(tenants...)
	require.Len(t, f.listJobs(), jobCount)

	pairs := f.listPairs()
	require.NoError(t, f.queue.Repair(t.Context(), f.client))
	require.Equal(t, pairs, f.listPairs())
}

func TestConcurrentRepairsBesideWorkers(t *testing.T) {
	f := startQueue(t)
	tenants := f.loseEverySubsetOfWrites()
	var group errgroup.Group
	for range 3 {
		group.Go(func() error { return f.queue.Repair(t.Context(), f.client) })
	}
	for batch := range slices.Chunk(tenants, 40) {
		group.Go(func() error {
			for _, name := range batch {
				if err := f.update(func(txn *primakv.Txn) error {
					_, _, err := f.queue.Claim(t.Context(), txn, name, 0, epoch.Add(time.Hour))
					return err
				}); err != nil && !errors.Is(err, jobqueue.ErrEmpty) {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	f.requireConsistent(tenants...)
}

func (f fixture) deleteKey(suffix string) {
	require.NoError(f, f.update(func(txn *primakv.Txn) error { return txn.Delete([]byte(f.prefix + suffix)) }))
}

func TestQueueAfterALoss(t *testing.T) {
	runSubtests(t, map[string]func(fixture){
		"lost partition count": func(f fixture) {
			f.openPartitionedQueue(8).enqueue(jobqueue.Job{ID: jobqueue.ID{15: 7}})
			f.deleteKey("{p}" + tenant)
			require.NoError(f, f.queue.Repair(f.Context(), f.client))
			f.openQueue(jobqueue.Config{Prefix: f.prefix}).requireConsistent(tenant)
		},
		"unreadable record": func(f fixture) {
			id := f.enqueue(jobqueue.Job{}).ID
			f.putKey("j"+string(id[:]), "?")
			f.readCounts()
			pairs := f.listPairs()
			require.NoError(f, f.queue.Repair(f.Context(), f.client))
			require.Equal(f, pairs, f.listPairs())
		},
		"finished entry of an earlier job": func(f fixture) {
			id := f.enqueue(jobqueue.Job{}).ID
			_, lease := f.requireClaim(epoch)
			finished, err := f.complete(lease, epoch)
			require.NoError(f, err)
			f.deleteKey("j" + string(id[:]))
			enqueued := f.enqueue(jobqueue.Job{ID: id, Payload: []byte("new"), ReadyAt: epoch})
			_, err = f.deleteOldest(finished, epoch)
			require.ErrorIs(f, err, jobqueue.ErrEmpty)
			require.Equal(f, []jobqueue.Job{enqueued}, f.listJobs())
		},
		"lease of an earlier job": func(f fixture) {
			id := f.enqueue(jobqueue.Job{}).ID
			_, lease := f.requireClaim(epoch)
			f.deleteKey("j" + string(id[:]))
			f.enqueue(jobqueue.Job{ID: id})
			_, err := f.complete(lease, epoch)
			require.ErrorIs(f, err, jobqueue.ErrLeaseLost)
		},
	})
}

// Each case is a state that workers beside an interrupted migration can leave.
func TestMigrationRemovesStaleEntriesOfTheCurrentVersion(t *testing.T) {
	for name, retryAt := range map[string]time.Time{"other time": epoch, "same time": {}} {
		t.Run(name, func(t *testing.T) {
			f := startQueue(t).openPartitionedQueue(2)
			job := jobqueue.Job{ID: jobqueue.ID{15: 1}, Tenant: tenant}
			for partition := range 2 {
				require.NoError(t, f.update(func(txn *primakv.Txn) error { return legacyqueue.Enqueue(txn, f.prefix, job, partition) }))
			}
			f.putKey("{r0:"+tenant+"}"+string(make([]byte, 8))+string(job.ID[:]), string(layout.AppendEntryValue(nil, layout.Entry{Tenant: tenant}, 0)))
			f.listPairs()
			_, lease, err := f.claim(1, epoch)
			require.NoError(t, err)
			_, err = f.retry(lease, retryAt, 0)
			require.NoError(t, err)
			require.NoError(t, f.queue.Migrate(t.Context(), f.client))
			f.requireConsistent(tenant)
		})
	}
}

func TestMaintenanceFindsANewPartitionOfTheFirstVersion(t *testing.T) {
	f := startQueue(t)
	f.enqueueAsFirstVersion()
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	f.enqueueLegacyJob(jobqueue.ID{15: 200})
	_, _, err := f.requeueStalled(jobqueue.Lease{}, epoch)
	require.ErrorIs(t, err, jobqueue.ErrEmpty)
	require.Eventually(t, func() bool {
		counts, err := f.getCounts()
		return err == nil && counts[jobqueue.Ready] == 3
	}, wakeupTimeout, 10*time.Millisecond)
}

func TestListIndexIncludesThePartitionsOfAHigherCount(t *testing.T) {
	f := startQueue(t).openPartitionedQueue(2)
	producer := f.openPartitionedQueue(10)
	var expected [2][]jobqueue.Entry
	for index := range 40 {
		entry := producer.enqueue(jobqueue.Job{ID: jobqueue.ID{0: 1, 15: byte(index * 3)}, ReadyAt: epoch.Add(time.Duration(index))}).Entry()
		expected[f.queue.LocateEntry(entry)] = append(expected[f.queue.LocateEntry(entry)], entry)
	}
	for _, entries := range expected {
		require.Equal(t, entries, f.listIndex(entries[0]))
	}
}

func TestOtherTxnStoresItsPartitionCountInEachCluster(t *testing.T) {
	f := fixture{T: t}.openQueue(jobqueue.Config{Partitions: map[string]int{tenant: 4}})
	for _, f.client = range []*primakv.Client{startQueue(t).client, startQueue(t).client} {
		for range 3 {
			require.NoError(t, f.update(func(txn *primakv.Txn) error {
				_, err := f.queue.Enqueue(t.Context(), &countingTxn{Txn: txn}, jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant})
				return err
			}))
		}
		require.Equal(t, uint8(4), f.readPartitionCount())
	}
}
