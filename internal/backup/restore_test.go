package backup

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/test/testcluster"
)

func startCluster(t *testing.T) *client.Client { return openClient(t, startNodes(t)) }

func startNodes(t *testing.T) (endpoints []string) {
	t.Parallel()
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster.Endpoints()
}

func openClient(t *testing.T, endpoints []string) *client.Client {
	opened, err := client.Open(t.Context(), endpoints, transport.PoolConfig{})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened
}

// newOptions calls onFirstStep once, after the first block or batch, and delays the others meanwhile.
func newOptions(onFirstStep func()) Options {
	var once sync.Once
	return Options{Concurrency: 1, Timeout: time.Minute, OnProgress: func(int) { once.Do(onFirstStep) }}
}

func openEntries(t *testing.T, entries map[string]string) *File {
	var blocks []block
	for key, value := range entries {
		blocks = append(blocks, newBlock(key, value))
	}
	content, _ := encodeBlocks(t, blocks...)
	return openContent(t, content)
}

func openContent(t *testing.T, content []byte) *File {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := Open(t.Context(), path, func(int) {})
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func newEntries(value string) map[string]string {
	entries := map[string]string{}
	for index := range 100 {
		entries[fmt.Sprint("key", index)] = value
	}
	return entries
}

func writeEntries(ctx context.Context, cluster *client.Client, entries map[string]string) error {
	return cluster.Run(ctx, coordinator.Options{}, func(txn *client.Txn) error {
		for key, value := range entries {
			if err := txn.Put([]byte(key), []byte(value)); err != nil {
				return err
			}
		}
		return nil
	})
}

func backUpEntries(t *testing.T, cluster *client.Client, options Options) map[string]string {
	path := filepath.Join(t.TempDir(), "backup")
	summary, err := Create(t.Context(), cluster, path, options)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	entries, err := decodeEntries(t, content)
	require.NoError(t, err)
	require.Len(t, entries, int(summary.KeyCount), "no key is stored twice")
	return entries
}

func TestExtremeEntriesSurviveRestoreAndBackup(t *testing.T) {
	cluster := startCluster(t)
	require.Empty(t, backUpEntries(t, cluster, newOptions(func() {})))
	entries := map[string]string{"\x00": "", "\xff\xff\xff": "last", string(make([]byte, keyspace.MaxKeySize)): "long key"}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, keyspace.MaxValueSize)
	for index := range 5 {
		_, _ = random.Read(value) // Never fails.
		entries[fmt.Sprint("{large}", index)] = string(value[index/2:])
	}
	require.NoError(t, openEntries(t, entries).Restore(t.Context(), cluster, newOptions(func() {})))
	require.Equal(t, entries, backUpEntries(t, cluster, newOptions(func() {})))
}

func TestBackupIgnoresWritesAfterItsStart(t *testing.T) {
	cluster := startCluster(t)
	require.NoError(t, writeEntries(t.Context(), cluster, newEntries("old")))
	var writeErr error
	entries := backUpEntries(t, cluster, newOptions(func() { writeErr = writeEntries(t.Context(), cluster, newEntries("new")) }))
	require.NoError(t, writeErr)
	require.Equal(t, newEntries("old"), entries)
}

func TestInterruptedRestoreAcceptsOnlyItsRerun(t *testing.T) {
	cluster := startCluster(t)
	file, options := openEntries(t, newEntries("value")), newOptions(func() {})
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, file.Restore(ctx, cluster, newOptions(cancel)), ErrIncomplete)

	_, err := Create(t.Context(), cluster, filepath.Join(t.TempDir(), "partial"), options)
	require.ErrorIs(t, err, ErrIncomplete)
	require.ErrorIs(t, openEntries(t, newEntries("other")).Restore(t.Context(), cluster, options), ErrNotEmpty)
	require.NoError(t, file.Restore(t.Context(), cluster, options))
	require.ErrorIs(t, file.Restore(t.Context(), cluster, options), ErrNotEmpty)
	require.Equal(t, newEntries("value"), backUpEntries(t, cluster, options))
}

func TestPausedRestoreCannotOverwriteAfterItsRerun(t *testing.T) {
	cluster := startCluster(t)
	file, options := openEntries(t, newEntries("restored")), newOptions(func() {})
	var rerunErr, writeErr error
	err := file.Restore(t.Context(), cluster, newOptions(func() {
		rerunErr = file.Restore(t.Context(), cluster, options)
		writeErr = writeEntries(t.Context(), cluster, newEntries("application"))
	}))
	require.NoError(t, rerunErr)
	require.NoError(t, writeErr)
	require.ErrorIs(t, err, errSuperseded)
	require.Equal(t, newEntries("application"), backUpEntries(t, cluster, options))
}

func TestUnfinishedRestoreRefusesApplications(t *testing.T) {
	endpoints := startNodes(t)
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	requireRefusal := func() {
		t.Helper()
		_, err := application.Begin(t.Context(), coordinator.Options{})
		require.ErrorIs(t, err, coordinator.ErrUnavailable)
		require.ErrorContains(t, err, "only part of a backup")
	}
	file, options := openEntries(t, newEntries("restored")), newOptions(func() {})
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, file.Restore(ctx, restorer, newOptions(cancel)), ErrIncomplete)
	requireRefusal()
	ctx, cancel = context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.Error(t, writeEntries(ctx, application, map[string]string{"refused1": "", "refused2": "", "refused3": ""}))
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, newEntries("restored"), backUpEntries(t, restorer, options))
	require.NoError(t, writeEntries(t.Context(), application, newEntries("first")))
}

// On a large cluster, the shards' own requests for timestamps leave a restore a small share of them.
func TestRestoreWithSmallLoadShareIsNotRefused(t *testing.T) {
	endpoints := startNodes(t)
	restorer, other := openClient(t, endpoints), openClient(t, endpoints)
	other.IgnoreRestore()
	options := Options{Concurrency: 1, Timeout: 20 * time.Second, OnProgress: func(int) {
		for range 100 {
			if txn, err := other.Begin(t.Context(), coordinator.Options{}); assert.NoError(t, err) {
				txn.Release()
			}
		}
	}}
	require.NoError(t, openEntries(t, newEntries("restored")).Restore(t.Context(), restorer, options))
}

// An overwrite would take disk space that an uninterrupted restore does not need.
func TestRerunWritesNoKeyThatIsAlreadyRestored(t *testing.T) {
	endpoints := startNodes(t)
	restorer, observer := openClient(t, endpoints), openClient(t, endpoints)
	observer.IgnoreRestore()
	entries := newEntries("") // An empty value differs from an absent key.
	file := openEntries(t, entries)
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, file.Restore(ctx, restorer, newOptions(cancel)), ErrIncomplete)

	var writes []coordinator.WatchCondition
	txn, err := observer.Begin(t.Context(), coordinator.Options{})
	require.NoError(t, err)
	defer txn.Release()
	for entry, err := range txn.Scan(t.Context(), coordinator.KeyRange{}, coordinator.ScanOptions{}) {
		require.NoError(t, err)
		writes = append(writes, txn.Watch(coordinator.KeyRange{Start: entry.Key, End: keyspace.Successor(entry.Key)}))
	}
	require.NotEmpty(t, writes)
	require.Less(t, len(writes), len(entries))

	require.NoError(t, file.Restore(t.Context(), restorer, newOptions(func() {})))
	require.Equal(t, entries, backUpEntries(t, restorer, newOptions(func() {})))
	index, err := observer.WaitWithTimeout(t.Context(), writes, time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, coordinator.NoCondition, index, "the rerun has overwritten a key")
}
