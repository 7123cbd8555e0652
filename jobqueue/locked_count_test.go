package jobqueue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

func TestLockedPartitionCount(t *testing.T) {
	client := primakvtest.StartCluster(t)
	for name, run := range map[string]func(context.Context, fixture){
		"equal count":       func(ctx context.Context, f fixture) { testJobLifeCycleWithLockedCount(ctx, f, 4) },
		"lower count":       func(ctx context.Context, f fixture) { testJobLifeCycleWithLockedCount(ctx, f, 1) },
		"higher count":      func(ctx context.Context, f fixture) { testJobLifeCycleWithLockedCount(ctx, f, 8) },
		"other tenant":      testLockedCountOfAnotherTenant,
		"empty claim":       testEmptyClaimWithLockedCount,
		"enqueue":           testEnqueueWithLockedCount,
		"busy Claim":        testBusyClaim,
		"busy WaitAndClaim": testBusyWaitAndClaim,
		"first version":     testFirstVersionWithLockedCountOfAnotherTenant,
		"locked counter":    testFirstVersionClaimWithLockedCounter,
		"repeated probe":    testRepeatedFirstVersionProbe,
		"prepared enqueue":  testPreparedEnqueueOfAnotherTenant,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
			defer cancel()
			run(ctx, fixture{T: t, client: client}.openQueue(jobqueue.Config{Prefix: name + "/"}))
		})
	}
}

func (f fixture) openPartitionedQueue(partitionCount int) fixture {
	return f.openQueue(jobqueue.Config{Prefix: f.prefix, Partitions: map[string]int{tenant: partitionCount}})
}

// lockPartitionCount returns a prepared transaction that writes the count of lockedTenant.
func (f fixture) lockPartitionCount(lockedTenant string) *primakv.Txn {
	return f.lockKey("{p}" + lockedTenant)
}

// lockKey returns a prepared transaction that writes 8 to the queue's key with suffix.
func (f fixture) lockKey(suffix string) *primakv.Txn {
	holder, err := f.client.Begin(f.Context(), primakv.WithLockTTL(5*time.Minute))
	require.NoError(f, err)
	require.NoError(f, holder.Put([]byte(f.prefix+suffix), []byte{0: 8, 7: 0}))
	_, err = holder.Prepare(f.Context())
	require.NoError(f, err)
	return holder
}

func testJobLifeCycleWithLockedCount(ctx context.Context, f fixture, workerPartitionCount int) {
	job := f.openPartitionedQueue(4).enqueue(jobqueue.Job{ID: jobqueue.ID{15: 7}})
	holder := f.lockPartitionCount(tenant)
	claimJob := func(worker fixture) jobqueue.Lease {
		claimed, err := worker.queue.WaitAndClaim(ctx, f.client, tenant, 1)
		require.NoError(f, err)
		require.Equal(f, job.ID, claimed[0].Job.ID)
		return claimed[0].Lease
	}
	worker := f.openPartitionedQueue(workerPartitionCount)
	lease := claimJob(worker)
	require.NoError(f, f.client.Update(ctx, func(txn *primakv.Txn) error {
		_, err := worker.queue.Retry(ctx, txn, lease, time.Now(), 0)
		return err
	}))
	require.NoError(f, holder.Rollback(ctx))

	require.Contains(f, []int{4, max(4, workerPartitionCount)}, int(f.readPartitionCount())) // The worker may have stored its own count by now.
	require.NoError(f, f.client.View(ctx, func(txn *primakv.Txn) error {
		_, err := txn.Get(ctx, []byte(f.prefix+"}{c7:"+tenant+"}r"))
		require.ErrorIs(f, err, primakv.ErrNotFound, "no counter is in a partition above the count that was stored at its write")
		return nil
	}))
	claimJob(f) // This Queue knows only the stored count.
	require.Equal(f, jobqueue.Counts{jobqueue.Running: 1}, f.readCounts())
}

// sparseID is in the last of 1,000 partitions, which only the stored count reveals.
var sparseID = jobqueue.ID{14: 999 >> 8, 15: 999 & 0xff}

func testLockedCountOfAnotherTenant(ctx context.Context, f fixture) {
	f.openPartitionedQueue(1000).enqueue(jobqueue.Job{ID: sparseID})
	f.lockPartitionCount("a")
	claimed, err := f.queue.WaitAndClaim(ctx, f.client, tenant, 1)
	require.NoError(f, err)
	require.Equal(f, sparseID, claimed[0].Job.ID)
}

// The enqueue raises a partition count, but must not keep it locked.
func testPreparedEnqueueOfAnotherTenant(ctx context.Context, f fixture) {
	f.openPartitionedQueue(1000).enqueue(jobqueue.Job{ID: sparseID})
	holder, err := f.client.Begin(ctx, primakv.WithLockTTL(5*time.Minute))
	require.NoError(f, err)
	producer := f.openQueue(jobqueue.Config{Prefix: f.prefix, Partitions: map[string]int{"a": 8}})
	_, err = producer.queue.Enqueue(ctx, holder, jobqueue.Job{ID: jobqueue.ID{1}, Tenant: "a"})
	require.NoError(f, err)
	_, err = holder.Prepare(ctx)
	require.NoError(f, err)

	require.Equal(f, jobqueue.Counts{jobqueue.Ready: 1}, f.readCounts())
	require.ErrorIs(f, f.client.Update(ctx, func(txn *primakv.Txn) error {
		_, _, err := f.queue.Claim(ctx, txn, "idle", 0, epoch)
		return err
	}), jobqueue.ErrEmpty)
}

func testEmptyClaimWithLockedCount(ctx context.Context, f fixture) {
	f.openPartitionedQueue(1000).enqueue(jobqueue.Job{ID: sparseID})
	holder := f.lockPartitionCount(tenant)
	txn, err := f.client.Begin(ctx)
	require.NoError(f, err)
	_, _, err = f.queue.Claim(ctx, txn, tenant, 0, epoch)
	require.ErrorIs(f, err, primakv.ErrUnavailable, "a job is due and free, so ErrEmpty would be wrong")
	require.NoError(f, txn.Rollback(ctx))

	require.NoError(f, holder.Rollback(ctx))
	job, _, err := f.claim(0, epoch)
	require.NoError(f, err)
	require.Equal(f, sparseID, job.ID)
}

func testEnqueueWithLockedCount(ctx context.Context, f fixture) {
	f.openPartitionedQueue(4).enqueue(jobqueue.Job{ID: jobqueue.ID{15: 3}})
	f.lockPartitionCount(tenant)
	producer := f.openPartitionedQueue(8)
	enqueueJob := func(ctx context.Context, partition byte) error {
		return f.client.Update(ctx, func(txn *primakv.Txn) error {
			_, err := producer.queue.Enqueue(ctx, txn, jobqueue.Job{ID: jobqueue.ID{1, 15: partition}, Tenant: tenant})
			return err
		})
	}
	require.NoError(f, enqueueJob(ctx, 0))
	shortCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	require.ErrorIs(f, enqueueJob(shortCtx, 7), context.DeadlineExceeded, "partition 7 requires a higher stored count")
}

// probedPartitionCount is the number of partitions above 0 that a probe of the counters finds without the stored count.
const probedPartitionCount = 32

// claimFromBacklog keeps partition 0 of the tenant non-empty, and calls claimJob until that returns expectedID.
func (f fixture) claimFromBacklog(expectedID jobqueue.ID, claimJob func() jobqueue.Job) {
	f.enqueueBatch(10, jobqueue.Job{})
	for deadline := time.Now().Add(wakeupTimeout / 2); claimJob().ID != expectedID; f.enqueue(jobqueue.Job{}) {
		require.True(f, time.Now().Before(deadline), "no claim has returned job %v", expectedID)
	}
}

func testBusyWorkerWithLockedCountOfAnotherTenant(f fixture, claimJob func() jobqueue.Job) {
	job := f.openPartitionedQueue(probedPartitionCount + 2).enqueue(jobqueue.Job{ID: jobqueue.ID{15: probedPartitionCount + 1}})
	f.lockPartitionCount("a")
	f.claimFromBacklog(job.ID, claimJob)
}

func testBusyClaim(_ context.Context, f fixture) {
	testBusyWorkerWithLockedCountOfAnotherTenant(f, func() jobqueue.Job {
		job, _, err := f.claim(0, epoch)
		require.NoError(f, err)
		return job
	})
}

func testBusyWaitAndClaim(ctx context.Context, f fixture) {
	testBusyWorkerWithLockedCountOfAnotherTenant(f, func() jobqueue.Job {
		claimed, err := f.queue.WaitAndClaim(ctx, f.client, tenant, 1)
		require.NoError(f, err)
		return claimed[0].Job
	})
}

func testFirstVersionWithLockedCountOfAnotherTenant(ctx context.Context, f fixture) {
	expectedIDs := f.enqueueAsFirstVersion()
	f.lockPartitionCount("a")
	claimed, err := f.queue.WaitAndClaim(ctx, f.client, tenant, 1)
	require.NoError(f, err)
	require.Contains(f, expectedIDs, claimed[0].Job.ID)
}

// lockCounter prepares a transaction that writes a legacy counter of lockedTenant, which blocks the migration.
func (f fixture) lockCounter(lockedTenant string) {
	f.lockKey("{c1:" + lockedTenant + "}r")
}

func testFirstVersionClaimWithLockedCounter(ctx context.Context, f fixture) {
	expectedIDs := f.enqueueAsFirstVersion()
	f.lockCounter("a")
	claimed, err := f.queue.WaitAndClaim(ctx, f.client, tenant, 1)
	require.NoError(f, err)
	require.Contains(f, expectedIDs, claimed[0].Job.ID)
}

func testRepeatedFirstVersionProbe(ctx context.Context, f fixture) {
	expectedIDs := f.enqueueAsFirstVersion()
	f.lockPartitionCount("a")
	holders := []*primakv.Txn{f.lockKey("{c2:" + tenant + "}r"), f.lockKey("{c11:" + tenant + "}r")}
	shortCtx, cancel := context.WithTimeout(ctx, 8*time.Second) // The first probe times out.
	defer cancel()
	_, err := f.queue.WaitAndClaim(shortCtx, f.client, tenant, 1)
	require.Error(f, err)
	for _, holder := range holders {
		require.NoError(f, holder.Rollback(ctx))
	}
	claimed, err := f.queue.WaitAndClaim(ctx, f.client, tenant, 1)
	require.NoError(f, err)
	require.Contains(f, expectedIDs, claimed[0].Job.ID)
}
