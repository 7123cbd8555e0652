package jobqueue_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/legacyqueue"
	"github.com/primakv/primakv/test/testcluster"
)

func TestPartitionsAreFound(t *testing.T) {
	runSubtests(t, map[string]func(fixture){
		"first version": testPartitionsOfFirstVersion,
		"first version through a wrapper": func(f fixture) {
			id := f.enqueueAsFirstVersion()[0]
			var job jobqueue.Job
			require.Eventually(f, func() bool {
				return f.update(func(txn *primakv.Txn) (err error) {
					job, _, err = f.queue.Claim(f.Context(), &countingTxn{Txn: txn}, tenant, 0, epoch)
					return err
				}) == nil && job.ID == id
			}, wakeupTimeout, time.Millisecond)
		},
		"late waiter": testWaiterRefreshesWhenCacheExpires,
	})
}

// enqueueAsFirstVersion stores jobs in 2 of 12 partitions.
func (f fixture) enqueueAsFirstVersion() []jobqueue.ID {
	ids := []jobqueue.ID{{15: 2}, {15: 11}}
	for _, id := range ids {
		f.enqueueLegacyJob(id)
	}
	f.listPairs() // This waits for the locks.
	return ids
}

func (f fixture) enqueueLegacyJob(id jobqueue.ID) {
	require.NoError(f, f.update(func(txn *primakv.Txn) error {
		return legacyqueue.Enqueue(txn, f.prefix, jobqueue.Job{ID: id, Tenant: tenant}, int(id[15]))
	}))
}

func testPartitionsOfFirstVersion(f fixture) {
	expected := f.enqueueAsFirstVersion()
	var claimed []jobqueue.ID
	for range expected {
		claimed = append(claimed, f.startWorkers(1)().ID)
	}
	require.ElementsMatch(f, expected, claimed)
	require.Equal(f, jobqueue.Counts{jobqueue.Running: 2}, f.readCounts())
	require.Eventually(f, func() bool {
		return f.client.View(f.Context(), func(txn *primakv.Txn) error {
			_, err := txn.Get(f.Context(), []byte(f.prefix+"{p}"+tenant))
			return err
		}) == nil
	}, wakeupTimeout, time.Millisecond, "workers in other languages need the stored count")
	require.Equal(f, uint8(12), f.readPartitionCount())
}

// requireRefresh requires that a waiting worker finds a new partition well before a further refresh interval ends.
func (f fixture) requireRefresh(receiveJob func() jobqueue.Job, expiresAt time.Time) {
	producer := f.openQueue(jobqueue.Config{Prefix: f.prefix, Partitions: map[string]int{tenant: 4}})
	require.Equal(f, producer.enqueue(jobqueue.Job{ID: jobqueue.ID{15: 3}}).ID, receiveJob().ID)
	require.Less(f, time.Since(expiresAt), 6*time.Second)
}

func testWaiterRefreshesWhenCacheExpires(f fixture) {
	expiresAt := time.Now().Add(time.Second)
	f.queue.SetRefreshTime(f.client, expiresAt)
	f.requireRefresh(f.startWorkers(1), expiresAt)
}

func openTwoClients(t *testing.T) [2]*primakv.Client {
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	var clients [2]*primakv.Client
	for index := range clients {
		clients[index], err = primakv.Open(t.Context(), primakv.Config{Endpoints: cluster.Endpoints()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = clients[index].Close() })
	}
	return clients
}

func TestRefreshSurvivesClosedClientOfAnotherWaiter(t *testing.T) {
	clients := openTwoClients(t)
	f := fixture{T: t, client: clients[0]}.openQueue(jobqueue.Config{})
	expiresAt := time.Now().Add(time.Second)
	f.queue.SetRefreshTime(f.client, expiresAt)
	receiveJob := f.startWorkers(1)
	result := make(chan error)
	go func() {
		_, err := f.queue.WaitAndClaim(context.Background(), clients[1], tenant, 1)
		result <- err
	}()
	require.Eventually(t, func() bool { return f.queue.ClaimAttemptCount() >= 2 }, wakeupTimeout, time.Millisecond)
	require.NoError(t, clients[1].Close())
	require.ErrorIs(t, <-result, primakv.ErrClosed)
	f.requireRefresh(receiveJob, expiresAt)
}
