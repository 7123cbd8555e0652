package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/wal"
)

// See journal/only-copy-releases-a-damaged-log.md.
func TestOnlyCopyOutlastsADamagedLogRecord(t *testing.T) {
	t.Parallel()
	for name, isDamagedBeforeRecovery := range map[string]bool{"read by the verification": true, "read for a learner": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, cli := startCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 2})
			formatValue := func(index int) string { return strings.Repeat(fmt.Sprintf("value %d.", index), 100) }
			const keyCount = 8
			for index := range keyCount {
				cli.requireSuccess("put", fmt.Sprint("key", index), formatValue(index))
			}
			waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
			// The restart empties the cache of entries, and takes no checkpoint.
			require.NoError(t, errors.Join(cluster.Kill(0), cluster.Restart(0)))
			cli.requireSuccess("put", "last", "value")
			waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))

			if isDamagedBeforeRecovery {
				damageLogRecord(t, cluster.NodeDirectory(0), formatValue(0))
			}
			require.NoError(t, errors.Join(cluster.Kill(1), cluster.Kill(2)))
			result := cli.run("recover", "--lost", "2,3", "--accept-data-loss", "--confirm-destroyed")
			if !isDamagedBeforeRecovery {
				require.Zero(t, result.exitCode, result.stderr)
				damageLogRecord(t, cluster.NodeDirectory(0), formatValue(0))
				for range 2 {
					_, err := cluster.AddNode()
					require.NoError(t, err)
				}
			}
			copyDirectory := filepath.Join(t.TempDir(), "wal")
			waitUntil(t, "node 1 has stopped, or a copy of its log opens", func() bool {
				return !cluster.IsRunning(0) || openLogCopy(filepath.Join(cluster.NodeDirectory(0), "store", "wal"), copyDirectory) == nil
			})
			require.True(t, cluster.IsRunning(0), "the node with the only copy has stopped")
			if isDamagedBeforeRecovery {
				require.NoError(t, errors.Join(cluster.Kill(0), cluster.Restart(0)))
				client := dialAdmin(t, cluster.Endpoints()[:1])
				waitUntil(t, "node 1 answers", func() bool {
					_, err := client.GetStatus(t.Context())
					return err == nil
				})
				cli.requireSuccess("recover", "--accept-data-loss", "--confirm-destroyed") // An only replica needs a recovery after each restart.
			} else {
				waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
			}
			for index := range keyCount {
				require.Contains(t, cli.requireSuccess("get", fmt.Sprint("key", index)), formatValue(index))
			}
		})
	}
}

// The recovery keeps three voters, of which only node 1 has the keys. See journal/bug-old-copies-count-as-redundancy.md.
func TestOnlyCurrentCopyOutlastsADamagedLogRecord(t *testing.T) {
	t.Parallel()
	cluster, cli := startCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 1})
	restartNodes := func(whileStopped func(index int), indexes ...int) {
		for _, index := range indexes {
			require.NoError(t, cluster.Kill(index))
		}
		for _, index := range indexes {
			whileStopped(index)
			require.NoError(t, cluster.Restart(index))
		}
	}
	copyDirectories := []string{1: t.TempDir(), 2: t.TempDir()}
	restartNodes(func(index int) {
		require.NoError(t, os.CopyFS(copyDirectories[index], os.DirFS(cluster.NodeDirectory(index))))
	}, 1, 2)
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
	value := strings.Repeat("value.", 100)
	cli.requireSuccess("put", "key", value)
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
	restartNodes(func(int) {}, 0) // That empties the cache of entries, and takes no checkpoint.
	cli.requireSuccess("put", "last", "value")
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))

	damageLogRecord(t, cluster.NodeDirectory(0), value)
	restartNodes(func(index int) {
		directory := cluster.NodeDirectory(index)
		require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(copyDirectories[index], directory)))
	}, 1, 2)
	for _, endpoint := range cluster.Endpoints() {
		client := dialAdmin(t, []string{endpoint})
		waitUntil(t, endpoint+" answers, or node 1 has stopped", func() bool {
			_, err := client.GetStatus(t.Context())
			return err == nil || !cluster.IsRunning(0)
		})
	}
	result := cli.run("recover", "--accept-data-loss", "--confirm-destroyed")
	require.True(t, cluster.IsRunning(0), "the node with the only current copy has stopped")
	require.Zero(t, result.exitCode, result.stderr)
	waitForEqualReplicas(t, dialAdmin(t, cluster.Endpoints()))
	require.Contains(t, cli.requireSuccess("get", "key"), value)
}

// damageLogRecord overwrites the start of value in the node's log.
func damageLogRecord(t *testing.T, nodeDirectory, value string) {
	paths, err := filepath.Glob(filepath.Join(nodeDirectory, "store", "wal", "*.wal"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(data, []byte(value)); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damaged!"), int64(offset))
			require.NoError(t, errors.Join(err, file.Close()))
			return
		}
	}
	require.FailNow(t, "no segment holds the value")
}

func openLogCopy(directory, copyDirectory string) error {
	if err := errors.Join(os.RemoveAll(copyDirectory), os.CopyFS(copyDirectory, os.DirFS(directory))); err != nil {
		return err
	}
	log, err := wal.Open(wal.Config{Directory: copyDirectory, MustExist: true})
	if err != nil {
		return err
	}
	return log.Close()
}
