package jobqueue_test

import (
	"cmp"
	"errors"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

const (
	tenant        = "acme"
	leaseDuration = 5 * time.Second
)

// epoch is in the future, so a job without ReadyAt is due then.
var epoch = time.Unix(time.Now().Unix(), 0).Add(24 * time.Hour)

// fixture runs each operation of one queue in a transaction of its own.
type fixture struct {
	*testing.T
	client *primakv.Client
	queue  *jobqueue.Queue
	prefix string
}

// openQueue returns a fixture for another Queue on the same cluster.
func (f fixture) openQueue(config jobqueue.Config) fixture {
	config.LeaseDuration = leaseDuration
	queue, err := jobqueue.New(config)
	require.NoError(f, err)
	return fixture{f.T, f.client, queue, config.Prefix}
}

func (f fixture) update(body func(*primakv.Txn) error) error {
	return f.client.Update(f.Context(), body)
}

func (f fixture) enqueue(job jobqueue.Job) jobqueue.Job {
	job, err := f.tryEnqueue(job)
	require.NoError(f, err)
	return job
}

func (f fixture) tryEnqueue(job jobqueue.Job) (enqueued jobqueue.Job, err error) {
	job.ID, job.Tenant = cmp.Or(job.ID, jobqueue.NewID()), cmp.Or(job.Tenant, tenant)
	err = f.update(func(txn *primakv.Txn) (err error) {
		enqueued, err = f.queue.Enqueue(f.Context(), txn, job)
		return err
	})
	return enqueued, err
}

func (f fixture) claim(partition int, now time.Time) (job jobqueue.Job, lease jobqueue.Lease, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		job, lease, err = f.queue.Claim(f.Context(), txn, tenant, partition, now)
		return err
	})
	return job, lease, err
}

func (f fixture) requireClaim(now time.Time) (jobqueue.Job, jobqueue.Lease) {
	job, lease, err := f.claim(0, now)
	require.NoError(f, err)
	return job, lease
}

func (f fixture) heartbeat(lease jobqueue.Lease, now time.Time) (renewed jobqueue.Lease, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		renewed, err = f.queue.Heartbeat(f.Context(), txn, lease, now)
		return err
	})
	return renewed, err
}

func (f fixture) complete(lease jobqueue.Lease, now time.Time) (job jobqueue.Job, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		job, err = f.queue.Complete(f.Context(), txn, lease, now)
		return err
	})
	return job, err
}

func (f fixture) retry(lease jobqueue.Lease, now time.Time, delay time.Duration) (job jobqueue.Job, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		job, err = f.queue.Retry(f.Context(), txn, lease, now, delay)
		return err
	})
	return job, err
}

func (f fixture) requeueStalled(lease jobqueue.Lease, now time.Time) (job jobqueue.Job, revoked jobqueue.Lease, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		job, revoked, err = f.queue.RequeueStalled(f.Context(), txn, f.queue.LocateEntry(lease.Entry()), now)
		return err
	})
	return job, revoked, err
}

func (f fixture) deleteOldest(job jobqueue.Job, endedBy time.Time) (entry jobqueue.Entry, err error) {
	err = f.update(func(txn *primakv.Txn) (err error) {
		entry, err = f.queue.DeleteOldest(f.Context(), txn, job.State, f.queue.LocateEntry(job.Entry()), endedBy)
		return err
	})
	return entry, err
}

// readCounts returns the counters after it has read the tenant's Ready index.
func (f fixture) readCounts() (counts jobqueue.Counts) {
	f.listIndex(jobqueue.Entry{State: jobqueue.Ready, Tenant: tenant})
	require.NoError(f, f.client.View(f.Context(), func(txn *primakv.Txn) (err error) {
		counts, err = f.queue.GetCounts(f.Context(), txn, tenant)
		return err
	}))
	return counts
}

// listIndex returns the index partition that holds entry.
func (f fixture) listIndex(entry jobqueue.Entry) []jobqueue.Entry {
	return collectItems(f, func(txn *primakv.Txn) iter.Seq2[jobqueue.Entry, error] {
		return f.queue.ListIndex(f.Context(), txn, entry.State, entry.Tenant, f.queue.LocateEntry(entry))
	})
}

func collectItems[T any](f fixture, list func(*primakv.Txn) iter.Seq2[T, error]) (items []T) {
	require.NoError(f, f.client.View(f.Context(), func(txn *primakv.Txn) error {
		items = nil
		for item, err := range list(txn) {
			if err != nil {
				return err
			}
			items = append(items, item)
		}
		return nil
	}))
	return items
}

func TestQueue(t *testing.T) {
	client := primakvtest.StartCluster(t)
	for _, test := range []struct {
		name   string
		config jobqueue.Config
		run    func(fixture)
	}{
		{"life cycle", jobqueue.Config{}, testLifeCycle},
		{"claim order", jobqueue.Config{}, testClaimOrder},
		{"stalled worker", jobqueue.Config{}, testStalledWorker},
		{"attempt limit", jobqueue.Config{}, testAttemptLimit},
		{"deadline", jobqueue.Config{}, testDeadline},
		{"distant deadline", jobqueue.Config{}, testDistantDeadline},
		{"deadline before 1970", jobqueue.Config{}, testDeadlineBefore1970},
		{"distant ready time", jobqueue.Config{}, testDistantReadyTime},
		{"concurrent claims", jobqueue.Config{Partitions: map[string]int{tenant: 3}}, testConcurrentClaims},
		{"invalid input", jobqueue.Config{}, testInvalidInput},
		{"enqueue order", jobqueue.Config{}, testEnqueueOrder},
		{"retry order", jobqueue.Config{}, testRetryPrecedesLaterJobs},
		{"life cycle without reads", jobqueue.Config{}, testLifeCycleWithoutReads},
		{"heartbeat races with a lease change", jobqueue.Config{}, testHeartbeatRacesWithLeaseChange},
		{"duplicate ID", jobqueue.Config{}, testDuplicateID},
		{"concurrent duplicates", jobqueue.Config{}, testConcurrentDuplicates},
		{"nested prefixes", jobqueue.Config{}, testNestedPrefixes},
		{"different partition counts", jobqueue.Config{}, testDifferentPartitionCounts},
		{"ignored error", jobqueue.Config{}, testIgnoredError},
		{"invalid ready entries", jobqueue.Config{}, testInvalidReadyEntries},
		{"unreadable lease", jobqueue.Config{}, testUnreadableLease},
		{"version 1", jobqueue.Config{}, testVersion1},
		{"batches", jobqueue.Config{}, testBatches},
		{"large batch", jobqueue.Config{}, testBatchOfLargeJobs},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.config.Prefix = test.name + "/"
			test.run(fixture{T: t, client: client}.openQueue(test.config))
		})
	}
}

func testLifeCycle(f fixture) {
	enqueued := f.enqueue(jobqueue.Job{Payload: []byte("payload"), ReadyAt: epoch, Deadline: epoch.Add(time.Hour), MaxAttempts: 3})
	require.Equal(f, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())

	job, lease := f.requireClaim(epoch)
	expected := enqueued
	expected.State, expected.Attempt = jobqueue.Running, 1
	require.Equal(f, expected, job)
	require.Equal(f, jobqueue.Lease{JobID: job.ID, Tenant: tenant, Attempt: 1, Expiry: epoch.Add(leaseDuration), Token: lease.Token}, lease)
	require.Equal(f, jobqueue.Counts{jobqueue.Running: 1}, f.readCounts())

	renewed, err := f.heartbeat(lease, epoch.Add(time.Second))
	require.NoError(f, err)
	require.Equal(f, epoch.Add(time.Second+leaseDuration), renewed.Expiry)
	require.Equal(f, []jobqueue.Entry{renewed.Entry()}, f.listIndex(renewed.Entry()))

	// The lease from before the heartbeat is still valid, as after a lost acknowledgement.
	finished, err := f.complete(lease, epoch.Add(2*time.Second))
	require.NoError(f, err)
	require.Equal(f, jobqueue.Counts{jobqueue.Finished: 1}, f.readCounts())
	require.Empty(f, f.listIndex(renewed.Entry()))
	require.Equal(f, []jobqueue.Job{finished}, collectItems(f, func(txn *primakv.Txn) iter.Seq2[jobqueue.Job, error] {
		return f.queue.ListJobs(f.Context(), txn, nil)
	}))
	require.Empty(f, collectItems(f, func(txn *primakv.Txn) iter.Seq2[jobqueue.Lease, error] {
		return f.queue.ListLeases(f.Context(), txn, nil)
	}))
	_, err = f.complete(lease, epoch)
	require.ErrorIs(f, err, jobqueue.ErrLeaseLost)

	_, err = f.deleteOldest(finished, finished.EndedAt.Add(-1))
	require.ErrorIs(f, err, jobqueue.ErrEmpty)
	entry, err := f.deleteOldest(finished, finished.EndedAt)
	require.NoError(f, err)
	require.Equal(f, finished.Entry(), entry)
	require.Zero(f, f.readCounts())
	require.ErrorIs(f, f.update(func(txn *primakv.Txn) error {
		_, err := f.queue.GetJob(f.Context(), txn, job.ID)
		return err
	}), primakv.ErrNotFound)
}

func testClaimOrder(f fixture) {
	later, earlier, immediate := f.enqueue(jobqueue.Job{ReadyAt: epoch.Add(1)}), f.enqueue(jobqueue.Job{ReadyAt: epoch}), f.enqueue(jobqueue.Job{})
	for _, expected := range []jobqueue.Job{immediate, earlier} {
		job, _ := f.requireClaim(epoch)
		require.Equal(f, expected.ID, job.ID)
	}
	_, _, err := f.claim(0, epoch)
	require.ErrorIs(f, err, jobqueue.ErrEmpty)
	job, _ := f.requireClaim(later.ReadyAt)
	require.Equal(f, later.ID, job.ID)
}

func testStalledWorker(f fixture) {
	f.enqueue(jobqueue.Job{})
	_, stale := f.requireClaim(epoch)
	_, _, err := f.requeueStalled(stale, stale.Expiry.Add(-1))
	require.ErrorIs(f, err, jobqueue.ErrEmpty)
	job, revoked, err := f.requeueStalled(stale, stale.Expiry)
	require.NoError(f, err)
	require.Equal(f, stale, revoked)
	require.Equal(f, jobqueue.Ready, job.State)

	_, current := f.requireClaim(stale.Expiry)
	_, err = f.heartbeat(stale, stale.Expiry)
	require.ErrorIs(f, err, jobqueue.ErrLeaseLost)
	_, err = f.complete(stale, stale.Expiry)
	require.ErrorIs(f, err, jobqueue.ErrLeaseLost)
	_, err = f.retry(stale, stale.Expiry, 0)
	require.ErrorIs(f, err, jobqueue.ErrLeaseLost)
	job, err = f.complete(current, stale.Expiry)
	require.NoError(f, err)
	require.EqualValues(f, 2, job.Attempt)
}

func testAttemptLimit(f fixture) {
	f.enqueue(jobqueue.Job{MaxAttempts: 2})
	_, lease := f.requireClaim(epoch)
	job, err := f.retry(lease, epoch, time.Minute)
	require.NoError(f, err)
	require.Equal(f, jobqueue.Entry{State: jobqueue.Ready, Time: epoch.Add(time.Minute), JobID: job.ID, Tenant: tenant}, job.Entry())

	_, lease = f.requireClaim(job.ReadyAt)
	job, err = f.retry(lease, job.ReadyAt, time.Minute)
	require.NoError(f, err)
	require.Equal(f, jobqueue.Counts{jobqueue.Dead: 1}, f.readCounts())
	_, err = f.deleteOldest(job, job.EndedAt)
	require.NoError(f, err)
	require.Zero(f, f.readCounts())
}

func testDeadline(f fixture) {
	f.enqueue(jobqueue.Job{Deadline: epoch})
	job, lease := f.requireClaim(epoch.Add(1))
	require.Zero(f, lease)
	require.Equal(f, jobqueue.Counts{jobqueue.Dead: 1}, f.readCounts())
	require.Equal(f, []jobqueue.Entry{job.Entry()}, f.listIndex(job.Entry()))
}

var distantTime = time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)

func testDistantDeadline(f fixture) {
	f.enqueue(jobqueue.Job{Deadline: distantTime})
	job, _ := f.requireClaim(epoch)
	require.Equal(f, jobqueue.Running, job.State)
}

func testDeadlineBefore1970(f fixture) {
	for _, deadline := range []time.Time{time.Unix(0, 0), time.Unix(-1, 0), time.Time{}.Add(1)} {
		f.enqueue(jobqueue.Job{Deadline: deadline})
		job, _ := f.requireClaim(epoch)
		require.Equal(f, jobqueue.Dead, job.State, "deadline %v", deadline)
	}
}

func testDistantReadyTime(f fixture) {
	f.enqueue(jobqueue.Job{ReadyAt: time.Date(2600, time.January, 1, 0, 0, 0, 0, time.UTC)})
	f.readCounts()
	_, _, err := f.claim(0, epoch)
	require.ErrorIs(f, err, jobqueue.ErrEmpty)
	job, _ := f.requireClaim(distantTime)
	require.Equal(f, jobqueue.Running, job.State)
}

func testConcurrentClaims(f fixture) {
	const jobCount, workerCount = 24, 6
	var expected, claimed []jobqueue.ID
	for range jobCount {
		job := f.enqueue(jobqueue.Job{})
		f.listIndex(job.Entry())
		expected = append(expected, job.ID)
	}
	var mutex sync.Mutex
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() error {
			for {
				job, _, err := f.claim(worker%f.queue.PartitionCount(tenant), epoch)
				if errors.Is(err, jobqueue.ErrEmpty) {
					return nil
				} else if err != nil {
					return err
				}
				mutex.Lock()
				claimed = append(claimed, job.ID)
				mutex.Unlock()
			}
		})
	}
	require.NoError(f, group.Wait())
	// A job that was reserved by a retried attempt may have been skipped by every worker.
	remaining := collectItems(f, func(txn *primakv.Txn) iter.Seq2[jobqueue.Job, error] { return f.queue.ListJobs(f.Context(), txn, nil) })
	require.NotEmpty(f, claimed)
	require.Equal(f, jobqueue.Counts{jobqueue.Ready: int64(jobCount - len(claimed)), jobqueue.Running: int64(len(claimed))}, f.readCounts())
	for _, job := range remaining {
		if job.State == jobqueue.Ready {
			claimed = append(claimed, job.ID)
		}
	}
	require.ElementsMatch(f, expected, claimed)
}

func testInvalidInput(f fixture) {
	_, err := jobqueue.New(jobqueue.Config{Prefix: "{a}", LeaseDuration: time.Second})
	require.ErrorContains(f, err, "brace")
	_, err = jobqueue.New(jobqueue.Config{})
	require.ErrorContains(f, err, "lease duration")
	for message, job := range map[string]jobqueue.Job{
		"job ID is zero":            {Tenant: tenant},
		`tenant is ""`:              {ID: jobqueue.NewID()},
		`tenant is "a}"`:            {ID: jobqueue.NewID(), Tenant: "a}"},
		primakv.ErrTooLarge.Error(): {ID: jobqueue.NewID(), Tenant: tenant, Payload: make([]byte, primakv.MaxValueSize)},
	} {
		require.ErrorContains(f, f.update(func(txn *primakv.Txn) error {
			_, err := f.queue.Enqueue(f.Context(), txn, job)
			return err
		}), message)
	}
	_, err = f.deleteOldest(jobqueue.Job{State: jobqueue.Ready, Tenant: tenant}, epoch)
	require.ErrorContains(f, err, "state is ready")
	for _, partition := range []int{-1, 1} {
		_, _, err = f.claim(partition, epoch)
		require.ErrorContains(f, err, "expected 0 to 0")
	}
	require.ErrorContains(f, f.update(func(txn *primakv.Txn) error {
		_, _, err := f.queue.Claim(f.Context(), txn, "", 0, epoch)
		return err
	}), `tenant is ""`)
	require.ErrorContains(f, f.update(func(txn *primakv.Txn) error {
		_, _, err := f.queue.RequeueStalled(f.Context(), txn, jobqueue.SharedPartitionCount, epoch)
		return err
	}), "partition of the running index is 1024")
	require.Zero(f, f.readCounts())
}
