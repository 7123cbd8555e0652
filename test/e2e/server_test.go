package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
)

func TestServersAndInit(t *testing.T) {
	t.Parallel()
	seed := findFreeAddress(t)
	cli := newCLI(t).withEndpoints(seed)
	servers := []*process{cli.start("server", "--data-dir", t.TempDir(), "--listen", seed, "--zone", "zone-a", "--json")}
	cli.requireFailure(exitUnavailable, "found 1 of 3 nodes", "init", "--nodes", "3", "--shards", "4", "--timeout", "3s")
	cli.requireFailure(exitUnavailable, "primakv init", "status")
	cli.requireFailure(exitUnavailable, "primakv init", "get", "key")

	for _, zone := range []string{"zone-b", "zone-c"} {
		configured := cli.withVariable("PRIMAKV_DATA_DIR", t.TempDir()).withVariable("PRIMAKV_JOIN", seed).withVariable("PRIMAKV_ZONE", "overridden")
		servers = append(servers, configured.start("server", "--listen", "127.0.0.1:0", "--zone", zone, "--json"))
	}
	require.Contains(t, cli.requireSuccess("init", "--nodes", "3", "--shards", "4"), "nodes=3 shards=4")
	cli.requireSuccess("put", "key", "value")
	cli.requireFailure(exitFailure, "already initialized", "init", "--nodes", "3", "--shards", "8")
	require.Equal(t, "value", cli.requireSuccess("get", "key"))
	require.Contains(t, cli.requireSuccess("status"), "zone-c")

	for _, server := range servers {
		result := server.stop(syscall.SIGTERM)
		require.Zero(t, result.exitCode, "%s", result)
		for line := range strings.Lines(result.stderr) {
			require.True(t, json.Valid([]byte(line)), "log line %q", line)
		}
	}
}

func TestServerRefusesAnUnusableAddress(t *testing.T) {
	t.Parallel()
	cli := newCLI(t).withVariable("PRIMAKV_DATA_DIR", t.TempDir())
	cli.requireFailure(exitFailure, "is in use", "server", "--listen", occupyAddress(t))
	cli.requireFailure(exitUsage, "--insecure", "server", "--listen", "0.0.0.0:0")
	cli.requireFailure(exitUsage, "--advertise", "server", "--listen", "0.0.0.0:0", "--insecure")
}

func TestServerRefusesAnUnusableDataDirectory(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	cli.requireSuccess("put", "key", "value")
	directory := cluster.NodeDirectory(0)
	server := cli.withVariable("PRIMAKV_LISTEN", "127.0.0.1:0")
	server.requireFailure(exitFailure, "in use", "server", "--data-dir", directory)
	server.requireFailure(exitFailure, "not a PrimaKV data directory", "server", "--data-dir", filepath.Dir(directory))

	require.NoError(t, cluster.StopNode(0))
	formatPath := filepath.Join(directory, "FORMAT")
	format, err := os.ReadFile(formatPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(formatPath, []byte("primakv data format 99\n"), 0o600))
	server.requireFailure(exitFailure, "version 99 is newer", "server", "--data-dir", directory)
	require.NoError(t, os.WriteFile(formatPath, format, 0o600))

	other, otherCLI := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	server.requireFailure(exitFailure, "belongs to cluster",
		"server", "--data-dir", directory, "--listen", cluster.Endpoints()[0], "--join", other.Endpoints()[0])
	otherCLI.requireFailure(exitNotFound, "key", "get", "key")

	require.NoError(t, cluster.Restart(0))
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
	require.Equal(t, "value", cli.requireSuccess("get", "key"))
}
