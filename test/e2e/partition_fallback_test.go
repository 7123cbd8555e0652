package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// See journal/bug-worker-needs-the-counters-of-another-partition.md.

// partitionOutage is a planned outage of the nodes at nodeIndexes.
type partitionOutage struct {
	queueOutage
	nodeIndexes []int
}

func planPartitionOutage(t *testing.T, isStoredCountAvailable bool) (o partitionOutage) {
	o.cluster, _ = startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	o.sharedQueue = sharedQueue{newPartitionedQueue(t, queueTenant, 1), t, openClient(t, o.cluster.Endpoints())}
	o.nodeIndexes, o.isAvailable = chooseShardMajority(t, o.cluster, func(isAvailable func(string) bool) bool { return isAvailable("{p}") == isStoredCountAvailable })
	o.getCounts() // This finishes the migration, which needs all shards.
	return o
}

// claimJobOfNewTenant runs a job in partition 1 of 2. Of the keys that it may need, only those with unavailableTag are unavailable.
func (o partitionOutage) claimJobOfNewTenant(name, unavailableTag string) (*jobqueue.Queue, jobqueue.ClaimedJob) {
	tenant, id := name, jobqueue.NewID()
	hasWrongAvailability := func(tag string) bool { return o.isAvailable("{"+tag+":"+tenant+"}") == (tag == unavailableTag) }
	for index := 0; slices.ContainsFunc([]string{"c0", "c1", "r0", "r1"}, hasWrongAvailability); index++ {
		tenant = fmt.Sprint(name, index)
	}
	for id[15]%2 != 1 || !o.isClaimable(id) || !o.isIndexAvailable(jobqueue.Finished, 'f', id) {
		id = jobqueue.NewID()
	}
	queue := newPartitionedQueue(o.t, tenant, 2)
	o.requireCommit(func(txn *primakv.Txn) error {
		_, err := queue.Enqueue(o.t.Context(), txn, jobqueue.Job{ID: id, Tenant: tenant})
		return err
	})
	claimed, err := queue.WaitAndClaim(newContext(o.t), o.client, tenant, 1)
	require.NoError(o.t, err)
	return queue, claimed[0]
}

func (o partitionOutage) startOutage() {
	waitUntil(o.t, "all locks are resolved", func() bool { return len(collectValues(o.t, o.client.ListLocks(o.t.Context()))) == 0 })
	killNodes(o.t, o.cluster, o.nodeIndexes)
}

// waitUntilOutageIsKnown returns once the client regards unavailableKey as unavailable, and availableKey as available.
func (o partitionOutage) waitUntilOutageIsKnown(unavailableKey, availableKey string) {
	client := (*internalclient.Client)(o.client)
	waitUntil(o.t, "the client knows of the outage", func() bool {
		ctx, cancel := context.WithTimeout(o.t.Context(), 2*time.Second)
		defer cancel()
		err := o.client.View(ctx, func(txn *primakv.Txn) error { // A leader without a majority answers until its lease expires.
			_, err := txn.BatchGet(ctx, [][]byte{[]byte(unavailableKey)})
			return err
		})
		client.CheckShards(ctx, err, slices.Values([][]byte{[]byte(unavailableKey)}))
		return client.IsUnavailable([]byte(unavailableKey)) && !client.IsUnavailable([]byte(availableKey))
	})
}

// requeueJob repeats RequeueStalled after ErrEmpty until ctx ends. Its Queue has a count of 1, and makes no other call.
func (o partitionOutage) requeueJob(ctx context.Context, claimed jobqueue.ClaimedJob) error {
	err := jobqueue.ErrEmpty
	queue := newPartitionedQueue(o.t, claimed.Job.Tenant, 1)
	for ; errors.Is(err, jobqueue.ErrEmpty) && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		err = o.client.Update(ctx, func(txn *primakv.Txn) error {
			_, _, err := queue.RequeueStalled(ctx, txn, queue.LocateEntry(claimed.Lease.Entry()), time.Now().Add(2*time.Hour))
			return err
		})
	}
	return err
}

func TestMaintenanceWithoutClaimsUsesTheCountersOfAnotherPartition(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	o := planPartitionOutage(t, true)
	_, claimed := o.claimJobOfNewTenant("tenant", "c0")
	o.startOutage()
	o.waitUntilOutageIsKnown("{c0:"+claimed.Job.Tenant+"}", "{c1:"+claimed.Job.Tenant+"}")
	require.NoError(t, o.requeueJob(newContext(t), claimed))
	require.Equal(t, jobqueue.Ready, o.getJob(claimed.Job.ID).State)
}

// A probe would not find an entry in a partition whose ready counter does not exist.
func TestRetryInAnOutageWritesItsEntryToThePartitionOfItsCounter(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	o := planPartitionOutage(t, true)
	queue, claimed := o.claimJobOfNewTenant("tenant", "c1")
	tenant, ctx := claimed.Job.Tenant, newContext(t)
	o.startOutage()
	o.waitUntilOutageIsKnown("{c1:"+tenant+"}", "{c0:"+tenant+"}")
	o.requireCommit(func(txn *primakv.Txn) error {
		_, err := queue.Retry(ctx, txn, claimed.Lease, time.Now(), 0)
		return err
	})
	for _, index := range o.nodeIndexes {
		require.NoError(t, o.cluster.Restart(index))
	}
	ctx = newContext(t)
	o.requireCommit(func(txn *primakv.Txn) error {
		for entry, err := range queue.ListIndex(ctx, txn, jobqueue.Ready, tenant, 0) {
			if err != nil || entry.JobID == claimed.Job.ID {
				return err
			}
		}
		return errors.New("ready partition 0 has no entry of the job")
	})
}

// Each call uses a new Queue with a count of 1, which can only select partition 0, so none succeeds with a longer timeout.
func TestCallsWithoutClaimsAvoidAnUnavailablePartition(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	o := planPartitionOutage(t, false)
	_, stalled := o.claimJobOfNewTenant("stalled", "c0")
	_, retried := o.claimJobOfNewTenant("retried", "r0")
	_, completed := o.claimJobOfNewTenant("completed", "c0")
	o.startOutage()
	expectFailure := func(name string, call func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		t.Run(name, func(t *testing.T) { knownbug.Expect(t, call(ctx)) })
	}
	expectFailure("Complete before the client knows of the outage", func(ctx context.Context) error {
		return o.client.Update(ctx, func(txn *primakv.Txn) error {
			_, err := newPartitionedQueue(t, completed.Job.Tenant, 1).Complete(ctx, txn, completed.Lease, time.Now())
			return err
		})
	})
	o.waitUntilOutageIsKnown("{c0:"+stalled.Job.Tenant+"}", "{c1:"+stalled.Job.Tenant+"}")
	expectFailure("RequeueStalled without the stored count", func(ctx context.Context) error { return o.requeueJob(ctx, stalled) })
	expectFailure("Retry without its ready partition", func(ctx context.Context) error {
		return o.client.Update(ctx, func(txn *primakv.Txn) error {
			_, err := newPartitionedQueue(t, retried.Job.Tenant, 1).Retry(ctx, txn, retried.Lease, time.Now(), 0)
			return err
		})
	})
}
