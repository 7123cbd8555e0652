package server

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDirectoryOfAnEarlierFormatIsUpgraded(t *testing.T) {
	for _, version := range []int{1, 2, 3} {
		formatPath := filepath.Join(t.TempDir(), formatFileName)
		require.NoError(t, os.WriteFile(formatPath, fmt.Appendf(nil, "primakv data format %d\n", version), 0o600))
		directory, err := openDataDirectory(filepath.Dir(formatPath))
		require.NoError(t, err)
		require.NoError(t, directory.lock.Close())
		content, err := os.ReadFile(formatPath)
		require.NoError(t, err)
		require.Equal(t, "primakv data format 4\n", string(content))
	}
}

func TestUnreadableFormatFileCountsAsDamagedOnlyBesideAStore(t *testing.T) {
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO }))
	directory := &dataDirectory{path: createStoppedNode(t, 1).DataDirectory}
	version, err := directory.readFormatVersion(fileSystem)
	require.NoError(t, err)
	require.Equal(t, 1, version)

	directory.path = t.TempDir()
	_, err = directory.readFormatVersion(fileSystem)
	require.ErrorIs(t, err, syscall.EIO)
}
