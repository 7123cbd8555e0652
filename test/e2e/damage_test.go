package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/diskfault"
)

var (
	damageKeyCount    = flag.Int("damage-keys", 600_000, "number of keys in the tests of damaged tables")
	damageMemoryLimit = flag.String("damage-memory-limit", "256MiB", "memory limit of the nodes in those tests")
)

// startLoadedCluster returns a cluster of 4 shards whose keys exceed the memory of its nodes.
func startLoadedCluster(t *testing.T, nodeCount int) (*localcluster.Cluster, cli) {
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: nodeCount, ShardCount: 4, ServerArguments: []string{"--memory-limit", *damageMemoryLimit}})
	cli.requireSuccess("bench", "load", "--keys", fmt.Sprint(*damageKeyCount))
	return cluster, cli
}

// flipTableBit damages the largest table of a shard's first replica on a stopped node, and returns its path.
func flipTableBit(t *testing.T, nodeDirectory string, shard int) string {
	damagedPath, err := diskfault.CorruptLargestSSTable(nodeDirectory, uint32(shard+1))
	require.NoError(t, err)
	return damagedPath
}

func hashAllEntries(t *testing.T, endpoints []string) uint64 {
	ctx, hasher := newContext(t), xxh3.New()
	require.NoError(t, openClient(t, endpoints).View(ctx, func(txn *primakv.Txn) error {
		hasher.Reset()
		for entry, err := range txn.Scan(ctx, nil, nil, primakv.ScanOptions{}) {
			if err != nil {
				return err
			}
			fmt.Fprintf(hasher, "%x=%x,", entry.Key, entry.Value)
		}
		return nil
	}))
	return hasher.Sum64()
}

func TestFlippedBitOnEveryNodeIsRepaired(t *testing.T) {
	t.Parallel()
	cluster, cli := startLoadedCluster(t, 3)
	expectedHash := hashAllEntries(t, cluster.Endpoints())
	var damagedPaths []string
	for index := range 3 {
		require.NoError(t, cluster.StopNode(index))
		damagedPaths = append(damagedPaths, flipTableBit(t, cluster.NodeDirectory(index), index+1))
	}
	for index := range 3 {
		require.NoError(t, cluster.Restart(index))
	}
	backup := decodeLastLine[backupSummary](t, cli.requireSuccess("backup", filepath.Join(t.TempDir(), "backup.pkv"), "--json"))
	require.Equal(t, *damageKeyCount, backup.KeyCount)
	for index, path := range damagedPaths {
		waitUntil(t, path+" is replaced", func() bool {
			_, err := os.Stat(path)
			return err != nil
		})
		require.True(t, cluster.IsRunning(index))
		setAside, err := filepath.Glob(filepath.Join(cluster.NodeDirectory(index), "damaged-*"))
		require.NoError(t, err)
		require.Empty(t, setAside)
	}
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	require.Equal(t, expectedHash, hashAllEntries(t, cluster.Endpoints()))
}

func TestOnlyCopyWithFlippedBitIsReportedAndKept(t *testing.T) {
	t.Parallel()
	cluster, cli := startLoadedCluster(t, 1)
	require.NoError(t, cluster.StopNode(0))
	path := flipTableBit(t, cluster.NodeDirectory(0), 2)
	require.NoError(t, cluster.Restart(0))
	waitUntil(t, "the status reports the damage", func() bool {
		return strings.Contains(cli.run("status").stdout, "shard 2: the replicas on "+cluster.Endpoints()[0]+" have damaged tables, and no replica is intact")
	})
	cli.requireFailure(exitUnavailable, "shard 2", "scan", "--keys-only")
	client := openClient(t, cluster.Endpoints())
	createAccounts(t, client)
	require.EqualValues(t, bankAccountCount*initialBalance, sumCounters(t, client, "account/"))
	require.FileExists(t, path)
}

func TestTimeoutOnADamagedOnlyReplicaNamesTheTable(t *testing.T) {
	t.Parallel()
	cluster, cli := startLoadedCluster(t, 1)
	require.NoError(t, cluster.StopNode(0))
	expectedMessage := "is damaged: table " + filepath.Base(flipTableBit(t, cluster.NodeDirectory(0), 2))
	require.NoError(t, cluster.Restart(0))
	// A timeout that expires while the replica has just reopened has no refusal to report.
	waitUntil(t, "the error of a scan names the table", func() bool {
		return strings.Contains(cli.run("scan", "--keys-only", "--timeout", "5s").stderr, expectedMessage)
	})
}

func TestOnlyReplicaServesWithoutTheTablesOfItsDeferredBlocks(t *testing.T) {
	t.Parallel()
	const shard, deferredPrefix = 1, 'c'
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: 1, ServerArguments: []string{"--memory-limit", "256MiB"}})
	// A checkpoint defers only the items above the safe point, which this snapshot pins however slow the load and the scan are.
	snapshot, err := openClient(t, cluster.Endpoints()).Begin(t.Context())
	require.NoError(t, err)
	_, err = snapshot.Get(newContext(t), []byte("absent"))
	require.ErrorIs(t, err, primakv.ErrNotFound)
	cli.requireSuccess("bench", "load", "--keys", "300000")
	expectedHash := hashAllEntries(t, cluster.Endpoints())
	require.NoError(t, cluster.StopNode(0))
	require.NoError(t, snapshot.Rollback(newContext(t)))
	require.NoError(t, diskfault.CorruptSSTableFooters(cluster.NodeDirectory(0), shard+1, deferredPrefix))
	require.NoError(t, cluster.Restart(0))
	waitUntil(t, "the status reports the damage", func() bool { return strings.Contains(cli.run("status").stdout, "have damaged tables") })
	require.Equal(t, expectedHash, hashAllEntries(t, cluster.Endpoints()))
	client := openClient(t, cluster.Endpoints())
	createAccounts(t, client)
	require.EqualValues(t, bankAccountCount*initialBalance, sumCounters(t, client, "account/"))
}
