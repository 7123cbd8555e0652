package e2e

import (
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

const (
	queuePrefix         = "mail/"
	queueTenant         = "café" // Its length differs in bytes and in characters.
	queuePartitionCount = 3
)

// sharedQueue is the Go side of a queue that the example workers use.
type sharedQueue struct {
	*jobqueue.Queue
	t      *testing.T
	client *primakv.Client
}

func openSharedQueue(t *testing.T, endpoints []string) sharedQueue {
	queue, err := jobqueue.New(jobqueue.Config{Prefix: queuePrefix, LeaseDuration: time.Minute, Partitions: map[string]int{queueTenant: queuePartitionCount}})
	require.NoError(t, err)
	return sharedQueue{queue, t, openClient(t, endpoints)}
}

func (q sharedQueue) requireCommit(body func(*primakv.Txn) error) {
	q.t.Helper()
	require.NoError(q.t, q.client.Update(newContext(q.t), body))
}

func (q sharedQueue) enqueueJob(job jobqueue.Job) jobqueue.Job {
	job.ID, job.Tenant = jobqueue.NewID(), queueTenant
	q.requireCommit(func(txn *primakv.Txn) (err error) {
		job, err = q.Enqueue(q.t.Context(), txn, job)
		return err
	})
	return job
}

func (q sharedQueue) getJob(id jobqueue.ID) (job jobqueue.Job) {
	q.requireCommit(func(txn *primakv.Txn) (err error) {
		job, err = q.GetJob(q.t.Context(), txn, id)
		return err
	})
	return job
}

func (q sharedQueue) getCounts() (counts jobqueue.Counts) {
	q.requireCommit(func(txn *primakv.Txn) (err error) {
		counts, err = q.GetCounts(q.t.Context(), txn, queueTenant)
		return err
	})
	return counts
}

// requireEndedJobs returns all jobs, after checking that the indexes and counters hold exactly those,
// and that no lease remains.
func (q sharedQueue) requireEndedJobs() []jobqueue.Job {
	t, ctx := q.t, newContext(q.t)
	txn, err := q.client.Begin(ctx)
	require.NoError(t, err)
	jobs := collectValues(t, q.ListJobs(ctx, txn, nil))
	var expectedEntries, entries []jobqueue.Entry
	var expectedCounts jobqueue.Counts
	for _, job := range jobs {
		expectedEntries = append(expectedEntries, job.Entry())
		expectedCounts[job.State]++
	}
	for state := jobqueue.Ready; state <= jobqueue.Dead; state++ {
		partitionCount := jobqueue.SharedPartitionCount
		if state == jobqueue.Ready {
			partitionCount = queuePartitionCount
		}
		for partition := range partitionCount {
			for _, entry := range collectValues(t, q.ListIndex(ctx, txn, state, queueTenant, partition)) {
				require.Equal(t, q.LocateEntry(entry), partition)
				entries = append(entries, entry)
			}
		}
	}
	require.ElementsMatch(t, expectedEntries, entries)
	require.Equal(t, expectedCounts, q.getCounts())
	require.Empty(t, collectValues(t, q.ListLeases(ctx, txn, nil)))
	require.NoError(t, txn.Rollback(ctx))
	return jobs
}

func collectValues[Value any](t *testing.T, sequence iter.Seq2[Value, error]) (values []Value) {
	t.Helper()
	for value, err := range sequence {
		require.NoError(t, err)
		values = append(values, value)
	}
	return values
}
