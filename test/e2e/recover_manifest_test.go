package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
)

// See journal/bug-recover-trusts-an-unverified-copy.md.
func TestRecoverReportsNoSuccessBesideADamagedEngineManifest(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 2})
	cli.requireSuccess("put", "key", "value")
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
	listPaths := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(cluster.NodeDirectory(0), pattern))
		require.NoError(t, err)
		return paths
	}
	manifests := listPaths("store/*/MANIFEST-*")
	require.NotEmpty(t, manifests)
	for _, path := range manifests {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damaged!"), 8)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.NoError(t, errors.Join(cluster.Kill(1), cluster.Kill(2)))
	result := cli.run("recover", "--lost", "2,3", "--accept-data-loss", "--confirm-destroyed")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "has a damaged table, log or manifest")

	require.NoError(t, cluster.Kill(0))
	require.NoError(t, cluster.Restart(0))
	waitUntil(t, "node 1 has refused to start", func() bool { return !cluster.IsRunning(0) })
	log, err := os.ReadFile(cluster.LogPath(0))
	require.NoError(t, err)
	require.Contains(t, string(log), "may be the only copy")
	require.Empty(t, listPaths("damaged-*"))

	require.NoError(t, os.Remove(filepath.Join(cluster.NodeDirectory(0), "store", "RECOVERY_SOURCE")))
	require.NoError(t, cluster.Restart(0))
	waitUntil(t, "node 1 has moved its store aside", func() bool { return len(listPaths("damaged-*")) > 0 })
}
