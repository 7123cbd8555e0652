package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/subprocess"
)

// openFullPipe returns the write end of a pipe that nobody reads.
func openFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = writer.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	return writer
}

func openBrokenPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { writer.Close() })
	require.NoError(t, reader.Close())
	return writer
}

func (c cli) startWithOutput(stdout, stderr io.Writer, arguments ...string) *subprocess.Process {
	command := exec.Command(binaryPath, arguments...)
	command.Env, command.Stdout, command.Stderr = c.environment, stdout, stderr
	started, err := subprocess.Start(command)
	require.NoError(c.t, err)
	c.t.Cleanup(started.Kill)
	return started
}

func requireExit(t *testing.T, started *subprocess.Process, expectedCode int) {
	t.Helper()
	waitUntil(t, "the process has exited", func() bool { return !started.IsRunning() })
	require.Equal(t, expectedCode, started.Command.ProcessState.ExitCode(), "%v", started.Command.ProcessState)
}

func TestNodeServesWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, openLog := range map[string]func(*testing.T) *os.File{"full": openFullPipe, "broken": openBrokenPipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address := findFreeAddress(t)
			cli := newCLI(t).withEndpoints(address)
			node := cli.startWithOutput(nil, openLog(t), "server", "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir(), "--listen", address)
			cli.requireSuccess("init", "--nodes", "1", "--shards", "2", "--timeout", "30s")
			cli.requireSuccess("put", "key", "value")
			requireExit(t, cli.startWithOutput(nil, openLog(t), "server", "--data-dir", t.TempDir(), "--listen", address), exitFailure)
			require.NoError(t, node.Signal(syscall.SIGTERM))
			requireExit(t, node, 0)
		})
	}
}

func TestSignalInterruptsACommandWhoseOutputIsFull(t *testing.T) {
	t.Parallel()
	_, cli := startCluster(t, localcluster.Config{NodeCount: 1})
	cli.requireSuccess("put", "key", strings.Repeat("v", 100_000)) // More than a pipe holds.
	for _, arguments := range [][]string{{"get", "key"}, {"scan"}, {"watch"}} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { reader.Close(); writer.Close() })
		command := cli.startWithOutput(writer, writer, arguments...)
		_, err = reader.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, command.Signal(syscall.SIGTERM))
		requireExit(t, command, exitInterrupted)
	}
}

func TestDemoCreatesNoRestartMarker(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	t.Parallel()
	directory := t.TempDir()
	demo := newCLI(t).withVariable("TMPDIR", directory).start("demo")
	demo.waitForOutput("running the job queue")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, pid := range readPIDs(t, directory+"/"+entries[0].Name()) {
		mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		require.NoError(t, err)
		require.False(t, strings.Contains(string(mappings), "/marker-v"), "node %d has a marker outside the demo's directory", pid)
	}
}
