package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// See journal/bug-truncated-log-of-a-confirmed-survivor.md.
func TestReplicatedNodeNoticesItsTruncatedLogAfterAReboot(t *testing.T) {
	config := createStoppedNode(t, 3)
	server := startServer(t, config)
	position := server.store.log.Append([]byte("record"))
	synced := make(chan map[string][]byte)
	server.store.log.Sync(func() {
		contentsByPath := map[string][]byte{}
		for _, name := range []string{"MANIFEST", "EXTENT-1"} {
			path := filepath.Join(getLogPath(config), name)
			content, err := os.ReadFile(path)
			assert.NoError(t, err)
			contentsByPath[path] = content
		}
		synced <- contentsByPath
	})
	contentsAtKill := <-synced
	require.NoError(t, server.Close())
	for path, content := range contentsAtKill {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	segments, err := filepath.Glob(filepath.Join(getLogPath(config), "*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(segments[0], int64(position)))

	config.RuntimeDirectory = t.TempDir()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, output.Close()) })
	config.Logger = slog.New(slog.NewTextHandler(output, nil))
	server = startServer(t, config)
	logged, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.Contains(t, string(logged), "may have lost its last synced records")
	require.Empty(t, listDamagedDirectories(t, config))
	require.Eventually(t, func() bool { return !server.store.log.HasLostRecords() }, time.Minute, 10*time.Millisecond, "its peers repair it")
}
