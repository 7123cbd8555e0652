package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuntimeDirectoryCheckFollowsSymbolicLinks(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "volume"), 0o700))
	for link, target := range map[string]string{
		"absolute": filepath.Join(root, "volume"), "relative": "volume", "dangling": "volume/run", "volume/outside": root, "cycle": "absent/../cycle",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(root, link)))
	}
	for _, test := range []struct {
		dataDirectory, runtimeDirectory string
		isRefused                       bool
	}{
		{"absolute", "volume/run", true},
		{"volume", "relative/run", true},
		{"absolute/new", "relative/new/run", true},
		{"volume", "dangling", true},
		{"volume", "volume/outside/run", true},
		{"absolute", "run", false},
		{"volume/data", "relative/run", false},
		{"volume", "cycle", false},
	} {
		config := Config{DataDirectory: filepath.Join(root, test.dataDirectory), RuntimeDirectory: filepath.Join(root, test.runtimeDirectory)}
		if err := config.complete(); test.isRefused {
			require.ErrorContains(t, err, "is within data directory", "%+v", test)
		} else {
			require.NoError(t, err, "%+v", test)
		}
	}
}
