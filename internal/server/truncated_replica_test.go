package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-truncated-log-of-a-confirmed-survivor.md.
func TestReplicatedNodeNoticesItsTruncatedLogAfterAReboot(t *testing.T) {
	config := createStoppedNode(t, 3)
	server := startServer(t, config)
	log, manifestPath := server.store.log, filepath.Join(getLogPath(config), "MANIFEST")
	position := log.Append([]byte("record"))
	synced := make(chan []byte)
	log.Sync(func() {
		manifest, _ := os.ReadFile(manifestPath) // An empty manifest would count as damage.
		synced <- manifest
	})
	manifestAtKill := <-synced
	require.NoError(t, server.Close())
	require.NoError(t, os.WriteFile(manifestPath, manifestAtKill, 0o600))
	segments, err := filepath.Glob(filepath.Join(getLogPath(config), "*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(segments[0], int64(position)))

	config.RuntimeDirectory = t.TempDir()
	startServer(t, config)
	var violation error
	if len(listDamagedDirectories(t, config)) == 0 {
		violation = errors.New("the node has taken the loss of a synced record for a torn tail")
	}
	knownbug.Expect(t, violation)
}
