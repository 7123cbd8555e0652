package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/test/slowtest"
)

// Each client has its own connections, and sends frames that are too small to be fragmented.
func TestWritesOfMediumValuesByManyClientsStayNearTheMemoryLimit(t *testing.T) {
	slowtest.Require(t)
	const clientCount, valueSize = 2000, 120 << 10
	cluster := startMinimumMemoryCluster(t, 1)
	clients, value := make([]*primakv.Client, clientCount), make([]byte, valueSize)
	_, _ = rand.Read(value) // It never fails.
	for index := range clients {
		clients[index] = openClient(t, cluster.Endpoints()[:1])
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var writers sync.WaitGroup
	var commitCount atomic.Int64
	for index, client := range clients {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if client.Update(ctx, func(txn *primakv.Txn) error { return txn.Put(fmt.Append(nil, index), value) }) == nil { // It may be refused.
					commitCount.Add(1)
				}
			}
		})
	}
	writers.Wait()
	t.Logf("committed %d transactions", commitCount.Load())
	require.Positive(t, commitCount.Load())
	for index := range cluster.Endpoints() {
		require.NoError(t, checkProcessMemory(t, cluster.PID(index), server.MinMemoryLimit*5/4), "node %d", index+1)
	}
}
