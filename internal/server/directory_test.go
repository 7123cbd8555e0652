package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryOfFormat1IsUpgraded(t *testing.T) {
	formatPath := filepath.Join(t.TempDir(), formatFileName)
	require.NoError(t, os.WriteFile(formatPath, []byte("primakv data format 1\n"), 0o600))
	directory, err := openDataDirectory(filepath.Dir(formatPath))
	require.NoError(t, err)
	require.NoError(t, directory.lock.Close())
	content, err := os.ReadFile(formatPath)
	require.NoError(t, err)
	require.Equal(t, "primakv data format 2\n", string(content))
}
