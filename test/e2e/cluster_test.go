package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/localcluster"
)

// startCluster starts node processes on free ports and returns a cli that talks to them. It sets
// config.Executable and config.DataDirectory.
func startCluster(t *testing.T, config localcluster.Config) (*localcluster.Cluster, cli) {
	t.Helper()
	config.Executable, config.DataDirectory = binaryPath, t.TempDir()
	printLogsOnFailure(t, config.DataDirectory)
	cluster, err := localcluster.Start(newContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return cluster, newCLI(t).withEndpoints(cluster.Endpoints()...)
}

// localRun is a "primakv local" process that has printed its ready line.
type localRun struct {
	*process
	cli       cli
	endpoints []string
	pids      []int
}

// startLocal runs "primakv local" with arguments, by default on free ports.
func startLocal(t *testing.T, dataDirectory string, arguments ...string) localRun {
	t.Helper()
	printLogsOnFailure(t, dataDirectory)
	run := localRun{process: newCLI(t).start(append([]string{"local", "--data-dir", dataDirectory, "--base-port=0"}, arguments...)...)}
	run.waitForOutput("ready ")
	require.Regexp(t, `^ready .* endpoints=\S+\n$`, run.stdout.String(), "stderr: %s", run.stderr.String())
	_, endpoints, _ := strings.Cut(strings.TrimSpace(run.stdout.String()), "endpoints=")
	run.endpoints = strings.Split(endpoints, ",")
	run.cli = newCLI(t).withEndpoints(run.endpoints...)
	run.pids = readPIDs(t, dataDirectory)
	return run
}

func readPIDs(t *testing.T, dataDirectory string) []int {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(dataDirectory, "pids"))
	require.NoError(t, err)
	var pids []int
	for field := range strings.FieldsSeq(string(content)) {
		pid, err := strconv.Atoi(field)
		require.NoError(t, err)
		pids = append(pids, pid)
	}
	return pids
}

func printLogsOnFailure(t *testing.T, dataDirectory string) {
	const maxTailSize = 4096
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		paths, _ := filepath.Glob(filepath.Join(dataDirectory, "*.log")) // The pattern is valid.
		for _, path := range paths {
			if content, err := os.ReadFile(path); err == nil {
				t.Logf("%s ends with:\n%s", path, content[max(0, len(content)-maxTailSize):])
			}
		}
	})
}

func openClient(t *testing.T, endpoints []string) *primakv.Client {
	t.Helper()
	client, err := primakv.Open(newContext(t), primakv.Config{Endpoints: endpoints})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	return ctx
}
