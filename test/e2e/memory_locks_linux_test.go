package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/test/slowtest"
)

// commitAfterConcurrentPrepares prepares txnCount transactions of keyCount keys on one shard each, and commits those
// that were not refused as overloaded. The values are too small for a checkpoint to remove them from memory.
func commitAfterConcurrentPrepares(t *testing.T, client *primakv.Client, txnCount, keyCount int) {
	ctx, value := newContext(t), make([]byte, 80)
	txns, prepareErrors := make([]*primakv.Txn, txnCount), make([]error, txnCount)
	for txnIndex := range txns {
		txn, err := client.Begin(ctx, primakv.WithLockTTL(2*time.Minute))
		for keyIndex := 0; keyIndex < keyCount && err == nil; keyIndex++ {
			err = txn.Put(fmt.Appendf(nil, "{%d}/%d", txnIndex, keyIndex), value)
		}
		require.NoError(t, err)
		txns[txnIndex] = txn
	}
	var prepares sync.WaitGroup
	for index, txn := range txns {
		prepares.Go(func() { _, prepareErrors[index] = txn.Prepare(ctx) })
	}
	prepares.Wait()
	commitCount := 0
	for index, err := range prepareErrors {
		if !errors.Is(err, primakv.ErrOverloaded) {
			require.NoError(t, err)
			require.NoError(t, txns[index].Commit(ctx))
			commitCount++
		}
	}
	require.Positive(t, commitCount)
}

// The leaders on all nodes grant their budgets before any follower reports a shortage.
func TestConcurrentPreparesOfManyKeysStayWithinTheMemoryLimit(t *testing.T) {
	slowtest.Require(t)
	cluster := startMinimumMemoryCluster(t, 6)
	commitAfterConcurrentPrepares(t, openClient(t, cluster.Endpoints()), 12, keyspace.MaxTxnKeys)
	require.NoError(t, checkPeakMemory(t, cluster))
}

func TestLocksOfManyKeysStayWithinTheLowerLimitOfAFollower(t *testing.T) {
	slowtest.Require(t)
	cluster, cli := startCluster(t, localcluster.Config{ShardCount: 6, ServerArguments: []string{"--memory-limit=4GiB"}})
	require.NoError(t, cluster.StopNode(2))
	follower := cli.start("server", "--data-dir", cluster.NodeDirectory(2), "--listen", cluster.Endpoints()[2],
		"--join", strings.Join(cluster.Endpoints(), ","), fmt.Sprintf("--memory-limit=%dMiB", server.MinMemoryLimit>>20))
	waitForStatus(t, cli, "is healthy")
	commitAfterConcurrentPrepares(t, openClient(t, cluster.Endpoints()), 12, keyspace.MaxTxnKeys)
	require.NoError(t, checkProcessMemory(t, follower.PID(), server.MinMemoryLimit))
}

func TestCrossShardUpdatesOfManyKeysStayWithinTheMemoryLimit(t *testing.T) {
	slowtest.Require(t)
	cluster := startMinimumMemoryCluster(t, 32)
	client, value := openClient(t, cluster.Endpoints()), make([]byte, 80)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	updateErrors := make([]error, 12)
	var updates sync.WaitGroup
	for txnIndex := range updateErrors {
		updates.Go(func() {
			for updateErrors[txnIndex] == nil {
				updateErrors[txnIndex] = client.Update(ctx, func(txn *primakv.Txn) (err error) {
					for keyIndex := 0; keyIndex < keyspace.MaxTxnKeys && err == nil; keyIndex++ {
						err = txn.Put(fmt.Appendf(nil, "{%d/%d}/%d", txnIndex, keyIndex%2, keyIndex), value)
					}
					return err
				})
			}
		})
	}
	updates.Wait()
	t.Logf("the updates ended with: %v", errors.Join(updateErrors...))
	require.NoError(t, checkPeakMemory(t, cluster))
}
