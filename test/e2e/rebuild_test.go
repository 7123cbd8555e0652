package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/primakvtest"
)

// A checkpoint stores all prepared transactions in one value, which here exceeds the frame limit.
func TestReplicaIsRebuiltWhileLargeTransactionsArePrepared(t *testing.T) {
	t.Parallel()
	const logRetentionMiB = 160 // The memory limit must have room for 36 MiB of locks.
	cluster, cli := startCluster(t, localcluster.Config{ShardCount: 1, ServerArguments: []string{fmt.Sprintf("--memory-limit=%dMiB", 4*logRetentionMiB)}})
	client, value := openClient(t, cluster.Endpoints()), make([]byte, keyspace.MaxValueSize)
	for txnIndex := range 4 {
		txn, err := client.Begin(t.Context(), primakv.WithLockTTL(10*time.Minute))
		require.NoError(t, err)
		for keyIndex := range 9 {
			require.NoError(t, txn.Put(fmt.Appendf(nil, "%d/%d", txnIndex, keyIndex), value))
		}
		require.NoError(t, primakvtest.Abandon(newContext(t), txn, primakvtest.AfterFullPrewrite))
	}
	for range logRetentionMiB - 4*9 + 4 { // Causes a checkpoint.
		require.NoError(t, client.Update(newContext(t), func(txn *primakv.Txn) error { return txn.Put([]byte("filler"), value) }))
	}
	require.NoError(t, cluster.Kill(2))
	require.NoError(t, os.RemoveAll(cluster.NodeDirectory(2)))
	require.NoError(t, cluster.Restart(2))
	waitForStatus(t, cli, "is healthy")
}
