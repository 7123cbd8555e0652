package jobqueue_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/backup"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/jobqueue"
)

// The defaults of testdata/releases/main.go, with which each release has written its backup.
const releaseJobCount, releaseTenantCount = 600, 20

// releases are the commits of the cluster versions 1 to 5.
var releases = []string{"e702103", "2bce71a", "4a1791b", "c4ec086", "6de2e5d"}

func (f fixture) restoreRelease(release string) {
	file, err := backup.Open(f.Context(), "testdata/releases/"+release+".pkv", func(int) {})
	require.NoError(f, err)
	defer file.Close()
	require.NoError(f, file.Restore(f.Context(), (*client.Client)(f.client), backup.Options{Concurrency: 4, Timeout: time.Minute, OnProgress: func(int) {}}))
}

// listPairs returns all keys under the queue's prefix.
func (f fixture) listPairs() []primakv.KeyValue {
	var pairs []primakv.KeyValue
	require.NoError(f, f.client.View(f.Context(), func(txn *primakv.Txn) error {
		pairs = nil
		for pair, err := range txn.Scan(f.Context(), []byte(f.prefix), primakv.PrefixEnd([]byte(f.prefix)), primakv.ScanOptions{}) {
			if pairs = append(pairs, pair); err != nil {
				return err
			}
		}
		return nil
	}))
	return pairs
}

// compareCounts returns an error unless GetCounts agrees with the job records of its snapshot.
func (f fixture) compareCounts() error {
	return f.client.View(f.Context(), func(txn *primakv.Txn) (err error) {
		differences := map[string]*jobqueue.Counts{}
		for index := range releaseTenantCount {
			counts, err := f.queue.GetCounts(f.Context(), txn, fmt.Sprint("tenant", index))
			if differences[fmt.Sprint("tenant", index)] = &counts; err != nil {
				return err
			}
		}
		for job, err := range f.queue.ListJobs(f.Context(), txn, nil) {
			if err != nil {
				return err
			}
			differences[job.Tenant][job.State]--
		}
		for name, difference := range differences {
			if *difference != (jobqueue.Counts{}) {
				err = errors.Join(err, fmt.Errorf("the counts of %s exceed its records by %v", name, *difference))
			}
		}
		return err
	})
}

// requireMigrated also requires that another run of Migrate changes nothing.
func (f fixture) requireMigrated() {
	require.NoError(f, f.compareCounts())
	require.NoError(f, f.queue.Migrate(f.Context(), f.client))
	require.Len(f, f.listJobs(), releaseJobCount)
	pairs, entryCount := f.listPairs(), 0
	for _, pair := range pairs {
		require.False(f, strings.HasPrefix(string(pair.Key), f.prefix+"{c"), "legacy counter %q", pair.Key)
		if suffix := pair.Key[len(f.prefix):]; suffix[0] == '{' && strings.ContainsRune("rxfd", rune(suffix[1])) {
			entryCount++
		}
	}
	require.Equal(f, releaseJobCount, entryCount)
	require.NoError(f, f.openQueue(jobqueue.Config{Prefix: f.prefix}).queue.Migrate(f.Context(), f.client))
	require.Equal(f, pairs, f.listPairs())
}

// startReleaseWorkers runs one worker per tenant until the test ends.
func (f fixture) startReleaseWorkers() {
	workers, ctx := errgroup.WithContext(f.Context())
	for index := range releaseTenantCount {
		workers.Go(func() error {
			for {
				claimed, err := f.queue.WaitAndClaim(ctx, f.client, fmt.Sprint("tenant", index), 1)
				if err != nil {
					return err
				}
				if err := f.client.Update(ctx, func(txn *primakv.Txn) error {
					_, err := f.queue.CompleteIf(ctx, txn, claimed[0], time.Now())
					return err
				}); err != nil {
					return err
				}
			}
		})
	}
	f.Cleanup(func() { require.ErrorIs(f, workers.Wait(), context.Canceled) })
}

func (f fixture) waitUntilNoJobIsReady() {
	for deadline := time.Now().Add(2 * wakeupTimeout); ; time.Sleep(100 * time.Millisecond) {
		readyCount := 0
		for _, job := range f.listJobs() {
			if job.State == jobqueue.Ready {
				readyCount++
			}
		}
		if readyCount == 0 {
			return
		}
		require.True(f, time.Now().Before(deadline), "%d jobs are still ready", readyCount)
	}
}

func TestMigrationOfReleases(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(fixture){
		"explicit":       testExplicitMigration,
		"interrupted":    testInterruptedMigration,
		"beside workers": testConcurrentMigrationsBesideWorkers,
	} {
		for _, release := range releases {
			t.Run(name+" "+release, func(t *testing.T) {
				f := startQueue(t)
				f.restoreRelease(release)
				run(f)
				f.requireMigrated()
			})
		}
	}
}

func testExplicitMigration(f fixture) {
	jobs := f.listJobs()
	require.NoError(f, f.queue.Migrate(f.Context(), f.client))
	require.Equal(f, jobs, f.listJobs())
	leases := f.listLeases()
	require.NotEmpty(f, leases)
	for _, lease := range leases {
		_, err := f.complete(lease, epoch)
		require.NoError(f, err)
	}
}

func testInterruptedMigration(f fixture) {
	for timeout, err := 200*time.Microsecond, context.Canceled; err != nil; timeout += timeout / 8 {
		require.ErrorIs(f, err, context.Canceled)
		ctx, cancel := context.WithCancel(f.Context())
		time.AfterFunc(timeout, cancel)
		err = f.openQueue(jobqueue.Config{Prefix: f.prefix}).queue.Migrate(ctx, f.client)
	}
}

func testConcurrentMigrationsBesideWorkers(f fixture) {
	f.startReleaseWorkers()
	var monitors errgroup.Group
	for range 6 {
		monitors.Go(f.openQueue(jobqueue.Config{Prefix: f.prefix}).compareCounts)
	}
	require.NoError(f, monitors.Wait())
	f.waitUntilNoJobIsReady()
}

// A restore refuses a cluster with any key.
func TestIdleWorkerLeavesAnEmptyClusterEmpty(t *testing.T) {
	f := startQueue(t).openPartitionedQueue(4)
	_, _, err := f.claim(0, epoch)
	require.ErrorIs(t, err, jobqueue.ErrEmpty)
	require.Zero(t, f.readCounts())
	require.NoError(t, f.queue.Migrate(t.Context(), f.client))
	require.Empty(t, f.openQueue(jobqueue.Config{}).listPairs())
}

func TestUsersOfAnEmptyClusterFindTheJobsOfARestore(t *testing.T) {
	t.Parallel()
	clients := openTwoClients(t)
	f := fixture{T: t, client: clients[0]}.openQueue(jobqueue.Config{Prefix: "mail/"})
	monitor := f.openQueue(jobqueue.Config{Prefix: f.prefix})
	f.startReleaseWorkers()
	_, _, err := f.claim(0, epoch)
	require.ErrorIs(t, err, jobqueue.ErrEmpty)
	require.NoError(t, monitor.compareCounts())

	fixture{T: t, client: clients[1]}.restoreRelease("e702103")
	require.NoError(t, monitor.compareCounts())
	f.waitUntilNoJobIsReady()
	monitor.requireMigrated()
}
