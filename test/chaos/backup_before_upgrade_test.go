package chaos

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/slowtest"
)

func TestBackupFormatFollowsTheClusterVersion(t *testing.T) {
	slowtest.Require(t) // It also needs the Git history.
	builder := &testBuilder
	released, err := builder.getExecutable(t.Context(), nodePackage, releasedBuild)
	require.NoError(t, err)
	current, err := builder.getExecutable(t.Context(), nodePackage, standardBuild)
	require.NoError(t, err)
	startNodes := func(executable string) (endpoints string) {
		config := localcluster.Config{Executable: executable, DataDirectory: t.TempDir(), ShardCount: 2}
		cluster, err := localcluster.Start(t.Context(), config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
		return strings.Join(cluster.Endpoints(), ",")
	}
	runPrimakv := func(executable, endpoints string, arguments ...string) (string, error) {
		arguments = append(arguments, "--endpoints", endpoints)
		output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
		return string(output), err
	}
	requireSuccess := func(executable, endpoints string, arguments ...string) string {
		t.Helper()
		output, err := runPrimakv(executable, endpoints, arguments...)
		require.NoError(t, err, output)
		return output
	}
	oldCluster, newCluster := startNodes(released), startNodes(current)
	oldBackup, newBackup := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
	requireSuccess(released, oldCluster, "put", "key", "value")
	requireSuccess(current, oldCluster, "backup", oldBackup)
	requireSuccess(released, oldCluster, "delete", "key")
	requireSuccess(current, newCluster, "restore", oldBackup)
	requireSuccess(current, newCluster, "backup", newBackup)

	output, err := runPrimakv(current, oldCluster, "restore", newBackup)
	require.Error(t, err)
	require.Contains(t, output, "a backup of format 2 needs cluster version 6")
	require.Empty(t, requireSuccess(released, oldCluster, "scan"), "the refusal has changed nothing")

	requireSuccess(released, oldCluster, "restore", oldBackup)
	require.Contains(t, requireSuccess(released, oldCluster, "get", "key"), "value")
}
