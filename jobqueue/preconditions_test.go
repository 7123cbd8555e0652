package jobqueue_test

import (
	"fmt"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func (f fixture) listJobs() []jobqueue.Job {
	return collectItems(f, func(txn *primakv.Txn) iter.Seq2[jobqueue.Job, error] { return f.queue.ListJobs(f.Context(), txn, nil) })
}

func (f fixture) listLeases() []jobqueue.Lease {
	return collectItems(f, func(txn *primakv.Txn) iter.Seq2[jobqueue.Lease, error] {
		return f.queue.ListLeases(f.Context(), txn, nil)
	})
}

// putKey writes a key under the queue's prefix.
func (f fixture) putKey(key, value string) {
	require.NoError(f, f.update(func(txn *primakv.Txn) error { return txn.Put([]byte(f.prefix+key), []byte(value)) }))
}

func testEnqueueOrder(f fixture) {
	for _, readyAt := range []time.Time{{}, epoch} {
		var expected, claimed []jobqueue.ID
		for range 10 {
			expected = append(expected, f.enqueue(jobqueue.Job{ReadyAt: readyAt}).ID)
		}
		expected = append(expected, f.enqueueBatch(10, jobqueue.Job{ReadyAt: readyAt})...)
		for range expected {
			job, _ := f.requireClaim(epoch)
			claimed = append(claimed, job.ID)
		}
		require.Equal(f, expected, claimed)
	}
}

func testRetryPrecedesLaterJobs(f fixture) {
	retried := f.enqueue(jobqueue.Job{})
	_, lease := f.requireClaim(time.Now())
	_, err := f.retry(lease, time.Now(), 0)
	require.NoError(f, err)
	f.enqueue(jobqueue.Job{})
	job, _ := f.requireClaim(time.Now())
	require.Equal(f, retried.ID, job.ID)
}

func testDuplicateID(f fixture) {
	id := f.enqueue(jobqueue.Job{Payload: []byte("first")}).ID
	requireRefusal := func(state jobqueue.State) {
		_, err := f.tryEnqueue(jobqueue.Job{ID: id, Payload: []byte("second")})
		require.ErrorIs(f, err, primakv.ErrConditionFailed)
		var expected jobqueue.Counts
		expected[state] = 1
		require.Equal(f, expected, f.readCounts())
		require.Equal(f, "first", string(f.listJobs()[0].Payload))
	}
	requireRefusal(jobqueue.Ready)
	_, stale := f.requireClaim(epoch)
	requireRefusal(jobqueue.Running)
	finished, err := f.complete(stale, epoch)
	require.NoError(f, err)
	requireRefusal(jobqueue.Finished)

	// The ID of a deleted job is free, and that job's leases do not end the new one.
	_, err = f.deleteOldest(finished, epoch)
	require.NoError(f, err)
	f.enqueue(jobqueue.Job{ID: id})
	_, current := f.requireClaim(epoch)
	_, err = f.complete(stale, epoch)
	require.ErrorIs(f, err, jobqueue.ErrLeaseLost)
	_, err = f.complete(current, epoch)
	require.NoError(f, err)

	job := jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant}
	require.ErrorIs(f, f.update(func(txn *primakv.Txn) (err error) {
		if _, err = f.queue.Enqueue(f.Context(), txn, job); err == nil {
			_, err = f.queue.Enqueue(f.Context(), txn, job)
		}
		return err
	}), primakv.ErrConditionFailed)
}

func testConcurrentDuplicates(f fixture) {
	id, results := jobqueue.NewID(), make(chan error)
	const producerCount = 8
	for range producerCount {
		go func() {
			_, err := f.tryEnqueue(jobqueue.Job{ID: id})
			results <- err
		}()
	}
	refusedCount := 0
	for range producerCount {
		if err := <-results; err != nil {
			require.ErrorIs(f, err, primakv.ErrConditionFailed)
			refusedCount++
		}
	}
	require.Equal(f, producerCount-1, refusedCount)
	require.Equal(f, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())
}

func testNestedPrefixes(f fixture) {
	queues := []fixture{f}
	for _, suffix := range []string{"junk/", "list/", "j", "l"} {
		queues = append(queues, f.openQueue(jobqueue.Config{Prefix: f.prefix + suffix}))
	}
	for _, queue := range queues {
		// With this tenant, a counter key under "junk/" is as long as a job key of the outer queue.
		queue.enqueue(jobqueue.Job{Tenant: "tenant", ID: jobqueue.ID{'j'}})
		queue.enqueue(jobqueue.Job{ID: jobqueue.ID{'l'}})
		queue.requireClaim(epoch)
	}
	for _, queue := range queues {
		require.Len(f, queue.listJobs(), 2, queue.prefix)
		require.Len(f, queue.listLeases(), 1, queue.prefix)
	}
}

func testDifferentPartitionCounts(f fixture) {
	const jobCount = 20
	for _, counts := range [][2]int{{1, 4}, {4, 1}, {5, 2}} {
		prefix := fmt.Sprint(f.prefix, counts)
		producer := f.openQueue(jobqueue.Config{Prefix: prefix, Partitions: map[string]int{tenant: counts[0]}})
		worker := f.openQueue(jobqueue.Config{Prefix: prefix, Partitions: map[string]int{tenant: counts[1]}})
		// A transaction that reads its own write of the count and then fails must not count as recorded.
		require.ErrorIs(f, f.update(func(txn *primakv.Txn) error {
			if _, err := producer.enqueueMany(txn, 2, jobqueue.Job{}); err != nil {
				return err
			}
			return os.ErrClosed
		}), os.ErrClosed)
		expected := producer.enqueueBatch(jobCount, jobqueue.Job{})
		require.Equal(f, jobqueue.Counts{jobqueue.Ready: jobCount}, worker.readCounts())
		var claimed []jobqueue.ID
		for partition := range counts[1] {
			job, _, err := worker.claim(partition, epoch)
			for ; err == nil; job, _, err = worker.claim(partition, epoch) {
				claimed = append(claimed, job.ID)
			}
			require.ErrorIs(f, err, jobqueue.ErrEmpty)
		}
		require.ElementsMatch(f, expected, claimed)
		require.Equal(f, jobqueue.Counts{jobqueue.Running: jobCount}, producer.readCounts())
	}
}

// The job record fits the transaction, but its index entry does not.
func testIgnoredError(f fixture) {
	require.ErrorIs(f, f.update(func(txn *primakv.Txn) error {
		for index := range primakv.MaxTxnKeys - 1 {
			require.NoError(f, txn.Put(fmt.Append(nil, "filler/", index), nil))
		}
		_, err := f.enqueueMany(txn, 1, jobqueue.Job{})
		require.ErrorIs(f, err, primakv.ErrTooLarge)
		return nil
	}), primakv.ErrTxnAborted)
	require.Empty(f, f.listJobs())
}

func testInvalidReadyEntries(f fixture) {
	absent, unreadable, valid := f.enqueue(jobqueue.Job{}), f.enqueue(jobqueue.Job{}), f.enqueue(jobqueue.Job{})
	require.NoError(f, f.update(func(txn *primakv.Txn) error { return txn.Delete([]byte(f.prefix + "j" + string(absent.ID[:]))) }))
	f.putKey("j"+string(unreadable.ID[:]), "\x7fa record of an unknown format version")
	f.putKey("{r0:"+tenant+"}\x00foreign", "")

	job, _ := f.requireClaim(epoch)
	require.Equal(f, valid.ID, job.ID)
	require.Equal(f, jobqueue.Counts{jobqueue.Running: 1, jobqueue.Dead: 1}, f.readCounts())
	require.Empty(f, f.listIndex(valid.Entry()))
	dead := jobqueue.Entry{State: jobqueue.Dead, Time: epoch, JobID: unreadable.ID, Tenant: tenant}
	require.Equal(f, []jobqueue.Entry{dead}, f.listIndex(dead))

	require.NoError(f, f.client.View(f.Context(), func(txn *primakv.Txn) error {
		var listed []jobqueue.ID
		for job, err := range f.queue.ListJobs(f.Context(), txn, nil) {
			if listed = append(listed, job.ID); job.ID != valid.ID {
				require.ErrorIs(f, err, jobqueue.ErrCorrupt)
			}
		}
		require.ElementsMatch(f, []jobqueue.ID{{}, valid.ID}, listed)
		return nil
	}))
}

func testUnreadableLease(f fixture) {
	f.enqueue(jobqueue.Job{})
	_, lease := f.requireClaim(epoch)
	f.putKey("l"+string(lease.JobID[:]), "?")
	_, err := f.complete(lease, epoch)
	require.ErrorIs(f, err, jobqueue.ErrCorrupt)
	_, _, err = f.requeueStalled(lease, lease.Expiry)
	require.NoError(f, err)
	require.Equal(f, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())
	require.Empty(f, f.listLeases())
}

// The first release wrote testdata/version1.txt. The ID and the payload of each job name its state,
// and the jobs named "dup-STATE" were enqueued a second time in that state.
func testVersion1(f fixture) {
	dump, err := os.ReadFile("testdata/version1.txt")
	require.NoError(f, err)
	for line := range strings.Lines(string(dump)) {
		var key, value string
		_, err := fmt.Sscanf(line, "%q %q", &key, &value)
		require.NoError(f, err)
		f.putKey(key, value)
	}
	makeID := func(name string) (id jobqueue.ID) {
		copy(id[:], name)
		return id
	}
	writtenAt := time.Unix(1_800_000_000, 0)
	now := writtenAt.Add(time.Minute)
	require.Len(f, f.listJobs(), 8)
	require.Contains(f, f.listJobs(), jobqueue.Job{
		ID: makeID("ready"), Tenant: tenant, Payload: []byte("ready"), Deadline: writtenAt.Add(time.Hour), MaxAttempts: 3, State: jobqueue.Ready,
	})
	running := jobqueue.Lease{JobID: makeID("running"), Tenant: tenant, Attempt: 1, Expiry: writtenAt.Add(leaseDuration)}
	require.Contains(f, f.listLeases(), running)

	for _, state := range []jobqueue.State{jobqueue.Finished, jobqueue.Dead} {
		entry, err := f.deleteOldest(jobqueue.Job{State: state}, now)
		require.NoError(f, err)
		require.Equal(f, makeID(state.String()), entry.JobID)
	}
	_, err = f.heartbeat(running, now)
	require.NoError(f, err)
	_, err = f.complete(running, now)
	require.NoError(f, err)
	job, _, err := f.requeueStalled(running, now)
	require.NoError(f, err)
	require.Equal(f, "stalled", string(job.Payload))
	require.Empty(f, f.listLeases())
	for _, expected := range []string{"ready", "dup-ready", "dup-finished", "dup-running", "stalled"} {
		job, lease := f.requireClaim(now)
		require.Equal(f, expected, string(job.Payload))
		_, err = f.complete(lease, now)
		require.NoError(f, err)
	}
	require.Equal(f, jobqueue.Counts{jobqueue.Finished: 6}, f.readCounts())
}
