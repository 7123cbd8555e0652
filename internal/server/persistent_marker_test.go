package server

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/multiraft"
)

func findPersistentMarker(t *testing.T, config Config) string {
	paths, err := filepath.Glob(filepath.Join(config.PersistentMarkerDirectory, "*", "marker-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func TestPersistentMarkerRefusesNoCurrentDirectory(t *testing.T) {
	for name, change := range map[string]func(t *testing.T, config *Config){
		"moved directory": func(t *testing.T, config *Config) {
			moved := t.TempDir()
			require.NoError(t, os.CopyFS(moved, os.DirFS(config.DataDirectory)))
			config.DataDirectory = moved
		},
		"return from another machine": func(t *testing.T, config *Config) {
			other := *config
			other.PersistentMarkerDirectory = t.TempDir()
			restartNode(t, other)
		},
		"new container": func(t *testing.T, config *Config) { config.PersistentMarkerDirectory = t.TempDir() },
		"damaged marker": func(t *testing.T, config *Config) {
			require.NoError(t, os.WriteFile(findPersistentMarker(t, *config), []byte("not a position"), 0o600))
		},
		"unusable marker directory": func(t *testing.T, config *Config) {
			config.PersistentMarkerDirectory = findPersistentMarker(t, *config)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := createStoppedNode(t, 1)
			config.PersistentMarkerDirectory = t.TempDir()
			restartNode(t, config)
			change(t, &config)
			require.NoError(t, os.RemoveAll(config.RuntimeDirectory))
			restartNode(t, config)
		})
	}
}

func TestPersistentMarkerRevealsAStaleCopyAfterAPowerLoss(t *testing.T) {
	config := createStoppedNode(t, 1)
	config.PersistentMarkerDirectory = t.TempDir()
	stale := config
	stale.DataDirectory, stale.PersistentMarkerDirectory = t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(stale.DataDirectory, os.DirFS(config.DataDirectory)))

	server := startServer(t, config)
	waitUntilReady(t, server)
	path := findPersistentMarker(t, config)
	readMarker := func() string {
		content, _ := os.ReadFile(path) // After a failure, the wait continues.
		return string(content)
	}
	before := readMarker()
	server.store.log.Append([]byte{8, 1}) // A log record of format version 1, for no replica.
	server.store.log.Sync(func() {})
	require.Eventually(t, func() bool { return len(readMarker()) == persistentMarkerSize && readMarker() != before }, time.Minute, 10*time.Millisecond)
	require.NoError(t, os.CopyFS(stale.PersistentMarkerDirectory, os.DirFS(config.PersistentMarkerDirectory)))
	require.NoError(t, server.Close())

	require.NoError(t, os.Chmod(getMarkerDirectory(stale.PersistentMarkerDirectory), 0o700))
	require.NoError(t, os.RemoveAll(config.RuntimeDirectory))
	_, err := Start(stale)
	require.ErrorIs(t, err, multiraft.ErrLostEntries)
}

// failingMarkerFile fails its first writes or syncs. A failed sync discards the written content, as Linux may.
type failingMarkerFile struct {
	syncedFile
	writeFailureCount, syncFailureCount int
	writtenContent, durableContent      []byte
}

func (f *failingMarkerFile) WriteAt(content []byte, _ int64) (int, error) {
	if f.writeFailureCount--; f.writeFailureCount >= 0 {
		return 0, syscall.ENOSPC
	}
	f.writtenContent = content
	return len(content), nil
}

func (f *failingMarkerFile) Sync() error {
	if f.syncFailureCount--; f.syncFailureCount >= 0 {
		f.writtenContent = f.durableContent
		return syscall.EIO
	}
	f.durableContent = f.writtenContent
	return nil
}

func (f *failingMarkerFile) Close() error { return nil }

func TestPersistentMarkerIsRewrittenAfterFailures(t *testing.T) {
	for name, file := range map[string]*failingMarkerFile{"write": {writeFailureCount: 3}, "sync": {syncFailureCount: 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				marker := &persistentMarker{file: file, stopRequested: make(chan struct{}), stopped: make(chan struct{})}
				content, warningCount := appendMarkerSlot(nil, 1), 0
				go marker.runWriter(func() []byte { return content }, func(error) { warningCount++ })
				time.Sleep(10 * persistentMarkerInterval) // In virtual time.
				require.NoError(t, marker.close())
				require.Equal(t, content, file.durableContent)
				require.Equal(t, 1, warningCount)
			})
		})
	}
}
