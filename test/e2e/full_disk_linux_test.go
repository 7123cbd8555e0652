package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/slowtest"
)

// fillAndDrain calls whileFull in between, and returns once the cluster accepts data again.
func (q fullDiskQueue) fillAndDrain(payloadSize int, whileFull func()) {
	q.t.Helper()
	jobCount := q.repeatUntilError(primakv.ErrDiskFull, func() error { return q.enqueueJob(payloadSize) })
	require.Positive(q.t, jobCount)
	whileFull()
	require.Equal(q.t, jobCount, q.repeatUntilError(jobqueue.ErrEmpty, q.processJob))
	waitUntil(q.t, "an enqueue succeeds", func() bool { return q.enqueueJob(payloadSize) == nil })
	require.NoError(q.t, q.processJob())
}

func mountSmallFileSystem(t *testing.T, size int) string {
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		t.Skipf("cannot mount a file system: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return directory
}

func TestQueueDrainsAfterARestartAtZeroFreeBytes(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const nodeCount, diskSize = 3, 128 << 20
	var directories, endpoints []string
	for range nodeCount {
		directories, endpoints = append(directories, mountSmallFileSystem(t, diskSize)), append(endpoints, findFreeAddress(t))
	}
	cli, runtimeDirectory, nodes := newCLI(t).withEndpoints(endpoints...), t.TempDir(), make([]*process, nodeCount)
	startNodes := func() {
		for index, directory := range directories {
			nodes[index] = cli.start("server", "--data-dir", filepath.Join(directory, "data"), "--runtime-dir", runtimeDirectory,
				"--listen", endpoints[index], "--join", strings.Join(endpoints, ","))
			nodes[index].waitForOutput("node started")
		}
	}
	startNodes()
	cli.requireSuccess("init", "--nodes=3", "--shards=4")
	cli.requireSuccess("put", "old", "value")
	openFullDiskQueue(t, endpoints).fillAndDrain(100<<10, func() {
		for index, node := range nodes {
			node.stop(syscall.SIGKILL)
			path := filepath.Join(directories[index], "other")
			require.ErrorIs(t, os.WriteFile(path, make([]byte, diskSize), 0o600), syscall.ENOSPC)
			defer os.Remove(path) // All disks stay full until the end of the function.
		}
		startNodes()
		cli.requireFailure(exitDiskFull, "disk full", "put", "new", "value")
		cli.requireSuccess("delete", "old")
		cli.requireSuccess("backup", filepath.Join(t.TempDir(), "backup"))
	})
	for _, node := range nodes {
		require.Zero(t, node.stop(syscall.SIGTERM).exitCode)
	}
}
