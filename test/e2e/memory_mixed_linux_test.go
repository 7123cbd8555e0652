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
	"github.com/primakv/primakv/test/slowtest"
)

// Each kind of load has its own budget, and their sum exceeds the limit.
func TestMixedLoadsStayWithinTheMemoryLimit(t *testing.T) {
	require.NoError(t, runMixedLoads(t, 32, 3000))
}

// Each transaction is one entry, which exceeds the share of each replica in the budgets.
func TestLargestSingleShardTransactionsStayWithinTheMemoryLimit(t *testing.T) {
	require.NoError(t, runMixedLoads(t, 0, 0))
}

// runMixedLoads overwrites 9 MiB per transaction, beside gateway commits of 1 MiB and watches. It returns the result of checkPeakMemory.
func runMixedLoads(t *testing.T, gatewayWriterCount, watchCount int) error {
	slowtest.Require(t)
	cluster := startMinimumMemoryCluster(t, 16)
	client := openClient(t, cluster.Endpoints())
	gatewayClient := gateway.NewGatewayClient(http.DefaultClient, "http://"+cluster.Endpoints()[0])
	value := make([]byte, keyspace.MaxValueSize)
	_, _ = rand.Read(value) // It never fails.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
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
			for index := 0; index < 9 && err == nil; index++ {
				err = txn.Put(fmt.Appendf(nil, "{%d}/%d", worker, index), value)
			}
			return err
		})
	})
	gatewayCommitCount := startLoad(gatewayWriterCount, func(worker int) error {
		begun, err := gatewayClient.Begin(ctx, new(gateway.BeginRequest))
		if err == nil {
			put := &gateway.Mutation{Key: fmt.Sprint("gateway/", worker), Operation: &gateway.Mutation_PutBytes{PutBytes: value}}
			_, err = gatewayClient.Commit(ctx, &gateway.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: []*gateway.Mutation{put}})
		}
		return err
	})
	startLoad(watchCount, func(worker int) error {
		_, err := client.WaitForEntry(ctx, fmt.Appendf(nil, "watch/%01000d", worker))
		return err
	})
	workers.Wait()
	t.Logf("committed %d transactions of 9 MiB and %d of 1 MiB", txnCount.Load(), gatewayCommitCount.Load())
	require.Positive(t, txnCount.Load())
	require.Equal(t, gatewayWriterCount > 0, gatewayCommitCount.Load() > 0)
	return checkPeakMemory(t, cluster, server.MinMemoryLimit)
}
