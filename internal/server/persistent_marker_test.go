package server

import (
	"os"
	"path/filepath"
	"testing"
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
