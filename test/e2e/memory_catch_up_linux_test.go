package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/test/slowtest"
)

// The leaders have admitted the transactions one at a time, but the follower replays the logs of all shards at once.
func TestFollowerThatReplaysTheLocksOfManyKeysStaysWithinTheMemoryLimit(t *testing.T) {
	slowtest.Require(t)
	const txnCount = 16
	cluster := startMinimumMemoryCluster(t, 32)
	client, value := openClient(t, cluster.Endpoints()), make([]byte, 40)
	require.NoError(t, cluster.StopNode(2))
	for txnIndex := range txnCount {
		ctx := newContext(t)
		txn, err := client.Begin(ctx, primakv.WithLockTTL(2*time.Minute))
		for keyIndex := 0; keyIndex < keyspace.MaxTxnKeys && err == nil; keyIndex++ {
			err = txn.Put(fmt.Appendf(nil, "{%d}/%d", txnIndex, keyIndex), value)
		}
		require.NoError(t, err)
		_, err = txn.Prepare(ctx)
		require.NoError(t, err)
		require.NoError(t, txn.Commit(ctx))
	}
	require.NoError(t, cluster.Restart(2))
	waitForStatus(t, newCLI(t).withEndpoints(cluster.Endpoints()...), "is healthy")
	require.NoError(t, checkProcessMemory(t, cluster.PID(2), server.MinMemoryLimit))
}
