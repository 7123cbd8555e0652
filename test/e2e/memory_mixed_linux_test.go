package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// Each kind of load has its own budget, and their sum exceeds the limit.
func TestMixedLoadsStayWithinTheMemoryLimit(t *testing.T) {
	require.NoError(t, runMixedLoads(t, mixedLoads{valueSize: keyspace.MaxValueSize, gatewayWriterCount: 32, watchCount: 3000}))
}

// Each transaction is one entry, which exceeds the share of each replica in the budgets.
func TestLargestSingleShardTransactionsStayWithinTheMemoryLimit(t *testing.T) {
	require.NoError(t, runMixedLoads(t, mixedLoads{valueSize: keyspace.MaxValueSize}))
}

func TestMixedLoadsWithReadsStayWithinTheMemoryLimit(t *testing.T) {
	knownbug.ExpectRace(t, runMixedLoads(t, mixedLoads{valueSize: keyspace.MaxValueSize, gatewayWriterCount: 32, watchCount: 3000, readerCount: 200}))
}

func TestLargestTransactionsOfSmallValuesStayWithinTheMemoryLimit(t *testing.T) {
	require.NoError(t, runMixedLoads(t, mixedLoads{valueSize: 1 << 10}))
}

func TestFollowerThatCatchesUpWithLargestTransactionsStaysWithinTheMemoryLimit(t *testing.T) {
	require.NoError(t, runMixedLoads(t, mixedLoads{valueSize: keyspace.MaxValueSize, outageDuration: 7 * time.Second}))
}

// mixedLoads describes transactions that each overwrite 9 MiB on one shard, and the loads beside them.
type mixedLoads struct {
	valueSize          int
	gatewayWriterCount int // Each commits 1 MiB at a time.
	watchCount         int
	readerCount        int           // Each reads one value at a time.
	outageDuration     time.Duration // The last node is down for this long after the start.
}

// runMixedLoads requires a peak of at most 5/4 of the limit, and returns the result of checkPeakMemory.
func runMixedLoads(t *testing.T, loads mixedLoads) error {
	slowtest.Require(t)
	cluster := startMinimumMemoryCluster(t, 16)
	client := openClient(t, cluster.Endpoints())
	gatewayClient := gateway.NewGatewayClient(http.DefaultClient, "http://"+cluster.Endpoints()[0])
	value := make([]byte, keyspace.MaxValueSize)
	_, _ = rand.Read(value) // It never fails.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	minDurationEnd := time.After(15 * time.Second)
	var workers sync.WaitGroup
	startLoad := func(workerCount int, run func(worker int) error) (successCount *atomic.Int64) {
		successCount = new(atomic.Int64)
		for worker := range workerCount {
			workers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					if run(worker) == nil { // Any call may be refused under this load.
						successCount.Add(1)
					}
				}
			})
		}
		return successCount
	}
	txnCount := startLoad(32, func(worker int) error {
		return client.Update(ctx, func(txn *primakv.Txn) (err error) {
			for index := 0; index < 9<<20/loads.valueSize && err == nil; index++ {
				err = txn.Put(fmt.Appendf(nil, "{%d}/%d", worker, index), value[:loads.valueSize])
			}
			return err
		})
	})
	gatewayCommitCount := startLoad(loads.gatewayWriterCount, func(worker int) error {
		begun, err := gatewayClient.Begin(ctx, new(gateway.BeginRequest))
		if err == nil {
			put := &gateway.Mutation{Key: fmt.Sprint("gateway/", worker), Operation: &gateway.Mutation_PutBytes{PutBytes: value}}
			_, err = gatewayClient.Commit(ctx, &gateway.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: []*gateway.Mutation{put}})
		}
		return err
	})
	startLoad(loads.watchCount, func(worker int) error {
		_, err := client.WaitForEntry(ctx, fmt.Appendf(nil, "watch/%01000d", worker))
		return err
	})
	startLoad(loads.readerCount, func(worker int) error {
		return client.View(ctx, func(txn *primakv.Txn) error {
			_, err := txn.Get(ctx, fmt.Appendf(nil, "{%d}/%d", worker%32, worker/32))
			return err
		})
	})
	if loads.outageDuration > 0 {
		require.NoError(t, cluster.Kill(2))
		time.Sleep(loads.outageDuration)
		require.NoError(t, cluster.Restart(2))
	}
	<-minDurationEnd
	hasCommits := func() bool {
		return txnCount.Load() > 0 && (loads.gatewayWriterCount == 0 || gatewayCommitCount.Load() > 0)
	}
	require.Eventually(t, hasCommits, time.Minute, 100*time.Millisecond, "each kind of writer must commit")
	cancel()
	workers.Wait()
	t.Logf("committed %d transactions of 9 MiB and %d of 1 MiB", txnCount.Load(), gatewayCommitCount.Load())
	for index := range cluster.Endpoints() {
		require.NoError(t, checkProcessMemory(t, cluster.PID(index), server.MinMemoryLimit*5/4), "node %d", index+1)
	}
	return checkPeakMemory(t, cluster)
}
