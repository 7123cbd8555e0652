package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

func isListening(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		listener.Close()
	}
	return err != nil
}

// findConsecutivePorts returns the first of count free ports below the ephemeral range.
func findConsecutivePorts(t *testing.T, count int) int {
	const firstPort, lastPort = 8300, 8999
	freeCount := 0
	for port := firstPort + os.Getpid()%50*10; port <= lastPort; port++ {
		if freeCount++; isListening(fmt.Sprintf("127.0.0.1:%d", port)) {
			freeCount = 0
		}
		if freeCount == count {
			return port - count + 1
		}
	}
	t.Fatalf("no %d consecutive free ports up to %d", count, lastPort)
	return 0
}

func TestLocalStopsAndResumes(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), findConsecutivePorts(t, 3)
	portFlag := "--base-port=" + strconv.Itoa(basePort)
	local := startLocal(t, directory, portFlag, "--shards", "4", "--memory-limit", "256MiB")
	require.Len(t, local.pids, 3)
	require.Equal(t, fmt.Sprintf("127.0.0.1:%d", basePort+2), local.endpoints[2])
	local.cli.requireSuccess("put", "key", "value")

	local.cli.requireFailure(exitFailure, "in use by another process", "local", "--data-dir", directory, portFlag)
	local.cli.requireFailure(exitFailure, "address already in use", "local", "--data-dir", t.TempDir(), portFlag)
	require.Equal(t, local.pids, readPIDs(t, directory))

	result := local.stop(syscall.SIGINT)
	require.Zero(t, result.exitCode, "%s", result)
	require.Empty(t, result.stderr)
	require.NoFileExists(t, filepath.Join(directory, "pids"))
	for _, pid := range local.pids {
		require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH)
	}

	local.cli.requireFailure(exitUsage, "node count 3, not 5", "local", "--data-dir", directory, "--nodes", "5")
	local.cli.requireFailure(exitUsage, "shard count 4, not 8", "local", "--data-dir", directory, "--shards", "8")
	require.Equal(t, "value", startLocal(t, directory).cli.requireSuccess("get", "key"))
}

func TestLocalSurvivesAKilledNode(t *testing.T) {
	t.Parallel()
	local := startLocal(t, t.TempDir())
	require.NoError(t, syscall.Kill(local.pids[0], syscall.SIGKILL))
	local.waitForOutput("node 1 (pid")
	local.cli.withInput("put a 1\nput b 2\nput c 3\nput d 4\ncommit\n").requireSuccess("txn", "--timeout", "1m")
	require.Zero(t, local.stop(syscall.SIGTERM).exitCode)
}

func TestLocalReportsANodeThatCannotStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node-2"), nil, 0o600))
	result := newCLI(t).requireFailure(exitFailure, "not a directory", "local", "--data-dir", directory, "--base-port=0")
	require.Empty(t, result.stdout)
}

func TestNodesDoNotOutliveLocal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs the parent-death signal of Linux")
	}
	t.Parallel()
	local := startLocal(t, t.TempDir())
	local.stop(syscall.SIGKILL)
	for _, endpoint := range local.endpoints {
		waitUntil(t, endpoint+" is free", func() bool { return !isListening(endpoint) })
	}
}

func TestAcknowledgedWritesSurviveKillOfEveryProcess(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var acknowledged []string
	for round := range 3 {
		local := startLocal(t, directory)
		client := openClient(t, local.endpoints)
		requirePairs(t, client, acknowledged)
		acknowledged = append(acknowledged, writePairsUntilFault(t, client, round, func() {
			for _, pid := range append(local.pids, local.PID()) {
				require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
			}
		})...)
		local.wait()
	}
	requirePairs(t, openClient(t, startLocal(t, directory).endpoints), acknowledged)
}

// writePairsUntilFault commits transactions that each write left/NAME and right/NAME, calls fault
// while they run, and returns the names of the acknowledged ones.
func writePairsUntilFault(t *testing.T, client *primakv.Client, round int, fault func()) []string {
	const writerCount, commitsBeforeFault = 16, 1000
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	var (
		writers      sync.WaitGroup
		sequence     atomic.Int64
		mutex        sync.Mutex
		acknowledged []string
	)
	for range writerCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				name := fmt.Sprintf("%d/%d", round, sequence.Add(1))
				if client.Update(ctx, func(txn *primakv.Txn) error { return putPair(txn, name) }) == nil {
					mutex.Lock()
					acknowledged = append(acknowledged, name)
					mutex.Unlock()
				}
			}
		})
	}
	waitUntil(t, "enough transactions have committed", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(acknowledged) >= commitsBeforeFault
	})
	fault()
	cancel()
	writers.Wait()
	require.NoError(t, client.Close())
	return acknowledged
}

func putPair(txn *primakv.Txn, name string) error {
	if err := txn.Put([]byte("left/"+name), []byte(name)); err != nil {
		return err
	}
	return txn.Put([]byte("right/"+name), []byte(name))
}

// requirePairs checks that every acknowledged pair is present, and that no pair is partly present.
func requirePairs(t *testing.T, client *primakv.Client, acknowledged []string) {
	t.Helper()
	ctx := newContext(t)
	var values map[string]string
	require.NoError(t, client.View(ctx, func(txn *primakv.Txn) error {
		values = make(map[string]string)
		for entry, err := range txn.Scan(ctx, nil, nil, primakv.ScanOptions{}) {
			if err != nil {
				return err
			}
			values[string(entry.Key)] = string(entry.Value)
		}
		return nil
	}))
	for _, name := range acknowledged {
		require.Equal(t, name, values["left/"+name], "an acknowledged write is lost")
	}
	for _, name := range values {
		require.Equal(t, values["left/"+name], values["right/"+name], "a transaction is partly applied")
	}
}
