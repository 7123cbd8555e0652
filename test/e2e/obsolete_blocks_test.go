package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/diskfault"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// The bug shows only if the damaged tables are in level 0, which depends on the timing of compactions.
func TestOnlyReplicaWithDamagedDeferredBlocksUsesBoundedDiskSpace(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const shard, deferredPrefix, keyCount, keysPerTxn, maxTableBytes = 1, 'c', 4000, 20, 768 << 20
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: 1, ServerArguments: []string{"--memory-limit", "512MiB"}})
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, 10<<10)
	client, random := openClient(t, cluster.Endpoints()), rand.New(source)
	writeValues := func(count int) {
		for range count / keysPerTxn {
			require.NoError(t, client.Update(newContext(t), func(txn *primakv.Txn) (err error) {
				for index := 0; index < keysPerTxn && err == nil; index++ {
					_, _ = source.Read(value)
					err = txn.Put(fmt.Appendf(nil, "key/%d", random.IntN(keyCount)), value)
				}
				return err
			}))
		}
	}
	for attempt, isDamaged := 0, false; !isDamaged; attempt++ {
		require.Less(t, attempt, 30, "no checkpoint has written deferred blocks")
		writeValues(keyCount / 2)
		require.NoError(t, cluster.StopNode(0))
		isDamaged = diskfault.CorruptSSTableFooters(cluster.NodeDirectory(0), shard+1, deferredPrefix) == nil
		require.NoError(t, cluster.Restart(0))
		hashAllEntries(t, cluster.Endpoints()) // Waits until the shard serves.
	}
	writeValues(30 * keyCount)

	var tableBytes int64
	for _, path := range diskfault.ListSSTables(cluster.NodeDirectory(0)) {
		if info, err := os.Stat(path); err == nil {
			tableBytes += info.Size()
		}
	}
	t.Logf("the tables have %d MiB", tableBytes>>20)
	var violation error
	if tableBytes > maxTableBytes {
		violation = fmt.Errorf("the tables of %d MiB of values exceed %d MiB", keyCount*len(value)>>20, maxTableBytes>>20)
	}
	knownbug.ExpectRace(t, violation)
}
