package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreachableCluster(t *testing.T) {
	for name, address := range map[string]string{"refused": findFreeAddress(t), "unresponsive": occupyAddress(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var processes []*process
			for _, commandLine := range []string{
				"get key", "put key value", "scan", "locks", "status", "node drain 1",
				"recover", "init --nodes 1 --shards 1 --timeout 3s",
			} {
				processes = append(processes, newCLI(t).withEndpoints(address).start(strings.Fields(commandLine)...))
			}
			for _, process := range processes {
				result := process.wait()
				require.Equal(t, exitUnavailable, result.exitCode, "%s", result)
				require.Contains(t, result.stderr, address, "%s", result)
			}
		})
	}
}

func TestShortTimeoutNamesTheCause(t *testing.T) {
	t.Parallel()
	refused := findFreeAddress(t)
	for _, endpoints := range [][]string{{refused}, {refused, occupyAddress(t)}} {
		var processes []*process
		for _, commandLine := range []string{
			"get key", "put key value", "scan", "locks", "status", "node drain 1", "recover",
			"init --nodes 1 --shards 1", "backup " + filepath.Join(t.TempDir(), "backup.pkv"),
		} {
			processes = append(processes, newCLI(t).withEndpoints(endpoints...).start(strings.Fields(commandLine+" --timeout 900ms")...))
		}
		for _, process := range processes {
			result := process.wait()
			require.Equal(t, exitUnavailable, result.exitCode, "%s", result)
			require.Contains(t, result.stderr, "connection refused", "%s", result)
			require.Equal(t, 1, strings.Count(result.stderr, "node "+refused+":"), "%s", result)
		}
	}
}

func TestBackupConnectsUntilTimeout(t *testing.T) {
	t.Parallel()
	address, path := findFreeAddress(t), filepath.Join(t.TempDir(), "backup.pkv")
	cli := newCLI(t).withEndpoints(address)
	result := cli.requireFailure(exitUnavailable, "not finished within --timeout 300ms", "backup", path, "--timeout", "300ms")
	require.NotContains(t, result.stderr, "retrying")

	backup := cli.start("backup", path)
	backup.waitForOutput("retrying until --timeout 1m0s")
	require.Contains(t, backup.stderr.String(), "connection refused")
	cli.start("server", "--data-dir", t.TempDir(), "--listen", address)
	cli.requireSuccess("init", "--nodes", "1", "--shards", "1")
	result = backup.wait()
	require.Zero(t, result.exitCode, "%s", result)
	require.FileExists(t, path)
}
