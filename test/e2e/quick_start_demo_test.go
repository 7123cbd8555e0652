package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireEmptyDirectory(t *testing.T, directory string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestDemo(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	result := newCLI(t).withVariable("TMPDIR", directory).run("demo", "--json")
	require.Zero(t, result.exitCode, "%s", result)
	require.Contains(t, result.stderr, "killed node")

	figures := decodeLastLine[map[string]any](t, result.stdout)
	for _, name := range []string{"txn_per_s", "p50_ms", "p99_ms", "p999_ms"} {
		require.Positive(t, figures[name], name)
	}
	for _, name := range []string{"failed", "violations", "locks_left"} {
		require.Equal(t, 0.0, figures[name], "%s; standard error:\n%s", name, result.stderr)
	}
	requireEmptyDirectory(t, directory)
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	demo := newCLI(t).withVariable("TMPDIR", directory).start("demo")
	demo.waitForOutput("running the job queue")
	clusterDirectories, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	pids := readPIDs(t, clusterDirectories[0])

	result := demo.stop(syscall.SIGINT)
	require.Equal(t, exitInterrupted, result.exitCode, "%s", result)
	requireEmptyDirectory(t, directory)
	for _, pid := range pids {
		require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH)
	}
}
