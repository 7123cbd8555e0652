package backup

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/slowtest"
)

// writeNumberedKeys writes txnCount*1000 keys with empty values, and returns them.
func writeNumberedKeys(t *testing.T, cluster *client.Client, prefix string, txnCount int) map[string]string {
	written := map[string]string{}
	for txnIndex := range txnCount {
		entries := map[string]string{}
		for index := range 1000 {
			entries[fmt.Sprintf("%s%03d%03d", prefix, txnIndex, index)] = ""
		}
		require.NoError(t, writeEntries(t.Context(), cluster, entries))
		maps.Copy(written, entries)
	}
	return written
}

func TestEachPageOfNewerKeysAdvancesTheBackup(t *testing.T) {
	cluster := startCluster(t)
	require.NoError(t, writeEntries(t.Context(), cluster, map[string]string{"{tag}a": "first", "{tag}z": "last"}))
	pinned, err := pinSnapshot(t.Context(), cluster, time.Minute)
	require.NoError(t, err)
	defer pinned.Release()
	writeNumberedKeys(t, cluster, "{tag}new", 20)
	expected := newBlock("{tag}a", "first")
	expected.appendEntry([]byte("{tag}z"), []byte("last"))

	for _, restartsScan := range []bool{false, true} {
		source := shardSource{cluster: cluster, id: pinned.ID(), shard: keyspace.LocateKey([]byte("{tag}"), cluster.ShardCount())}
		emptyPageCount := 0
		for !source.isDone {
			previousKey, previousCount := string(source.resumeKey), source.pending.entryCount
			require.NoError(t, retryTransient(t.Context(), time.Minute, source.readPage))
			if !source.isDone && source.pending.entryCount == previousCount {
				require.Greater(t, string(source.resumeKey), previousKey)
				emptyPageCount++
			}
			if restartsScan { // As an error does.
				source.scan = nil
			}
		}
		require.GreaterOrEqual(t, emptyPageCount, 2)
		require.Equal(t, expected, source.pending)
	}
}

// A page needs about 1 s, and a block over 10 s.
func TestBackupThatAdvancesOutlastsItsTimeout(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	cluster := startNodeBehindLink(t, 100<<10)
	entries := writeNumberedKeys(t, cluster, "{one shard}/key", 50)
	require.True(t, maps.Equal(entries, backUpEntries(t, cluster, Options{Concurrency: 1, Timeout: 8 * time.Second, OnProgress: func(int) {}})))
}
