package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/wire"
)

const (
	bankAccountCount = 2000
	initialBalance   = 100
)

type backupSummary struct {
	KeyCount int    `json:"keys"`
	Checksum string `json:"checksum"`
}

func getBankAccountKey(index int) []byte { return fmt.Appendf(nil, "account/%04d", index) }

func createAccounts(t *testing.T, client *primakv.Client) {
	require.NoError(t, client.Update(newContext(t), func(txn *primakv.Txn) (err error) {
		for index := range bankAccountCount {
			err = errors.Join(err, txn.Add(getBankAccountKey(index), initialBalance))
		}
		return err
	}))
}

// transferBalance moves half of one account's balance to another, and counts that under "transfers".
func transferBalance(ctx context.Context, client *primakv.Client) error {
	source, target := getBankAccountKey(rand.IntN(bankAccountCount)), getBankAccountKey(rand.IntN(bankAccountCount))
	return client.Update(ctx, func(txn *primakv.Txn) error {
		value, err := txn.Get(ctx, source)
		if err != nil {
			return err
		}
		balance := binary.LittleEndian.Uint64(value)
		remainder := binary.LittleEndian.AppendUint64(nil, balance-balance/2)
		return errors.Join(txn.Put(source, remainder), txn.Add(target, int64(balance/2)), txn.Add([]byte("transfers"), 1))
	})
}

func sumCounters(t *testing.T, client *primakv.Client, prefix string) (sum int64) {
	ctx := newContext(t)
	require.NoError(t, client.View(ctx, func(txn *primakv.Txn) error {
		sum = 0
		for entry, err := range txn.Scan(ctx, []byte(prefix), primakv.PrefixEnd([]byte(prefix)), primakv.ScanOptions{}) {
			if err != nil {
				return err
			}
			sum += int64(binary.LittleEndian.Uint64(entry.Value))
		}
		return nil
	}))
	return sum
}

func TestBackupUnderLoadRestoresToAnotherShardCount(t *testing.T) {
	t.Parallel()
	source, sourceCLI := startCluster(t, localcluster.Config{ShardCount: 8})
	client, ctx := openClient(t, source.Endpoints()), newContext(t)
	createAccounts(t, client)
	var workers errgroup.Group
	var transferCount atomic.Int64
	var isStopped atomic.Bool
	for range 16 {
		workers.Go(func() error {
			for ; !isStopped.Load(); transferCount.Add(1) {
				if err := transferBalance(ctx, client); err != nil {
					return err
				}
			}
			return nil
		})
	}
	waitUntil(t, "transfers have committed", func() bool { return transferCount.Load() >= 500 })
	require.NoError(t, source.Kill(1))
	path, acknowledgedCount := filepath.Join(t.TempDir(), "bank.pkv"), transferCount.Load()
	written := decodeLastLine[backupSummary](t, sourceCLI.requireSuccess("backup", path, "--json", "--concurrency=1"))
	isStopped.Store(true)
	require.NoError(t, workers.Wait())
	require.Equal(t, bankAccountCount+1, written.KeyCount)
	sourceCLI.requireFailure(exitUsage, "never overwrites", "backup", path)
	sourceCLI.requireFailure(exitFailure, "not empty", "restore", path)
	require.Equal(t, written, decodeLastLine[backupSummary](t, newCLI(t).requireSuccess("restore", "--verify-only", "--json", path)))

	target, targetCLI := startCluster(t, localcluster.Config{NodeCount: 1, ShardCount: 5})
	requireDamageIsRefused(t, targetCLI, path)
	restored := targetCLI.run("restore", path, "--json")
	require.Zero(t, restored.exitCode, "%s", restored)
	require.Regexp(t, `restoring 100%`, restored.stderr)
	require.Equal(t, written, decodeLastLine[backupSummary](t, restored.stdout))
	client = openClient(t, target.Endpoints())
	require.EqualValues(t, bankAccountCount*initialBalance, sumCounters(t, client, "account/"))
	require.GreaterOrEqual(t, sumCounters(t, client, "transfers"), acknowledgedCount)
}

func requireDamageIsRefused(t *testing.T, cli cli, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	flipped := bytes.Clone(content)
	flipped[len(flipped)-100] ^= 1
	for message, variant := range map[string][]byte{
		"truncated":           content[:len(content)-1],
		"checksum mismatch":   flipped,
		"does not start with": []byte("some other kind of file\n"),
	} {
		require.NoError(t, os.WriteFile(path+".damaged", variant, 0o600))
		cli.requireFailure(exitUsage, message, "restore", path+".damaged")
	}
	require.Empty(t, cli.requireSuccess("scan"))
}

func TestInterruptedRestoreIsReportedAndRerun(t *testing.T) {
	t.Parallel()
	source, sourceCLI := startCluster(t, localcluster.Config{NodeCount: 1})
	createAccounts(t, openClient(t, source.Endpoints()))
	path := filepath.Join(t.TempDir(), "bank.pkv")
	written := decodeLastLine[backupSummary](t, sourceCLI.requireSuccess("backup", path, "--json"))

	// The state of an earlier run makes the restore skip its scan, so a lock stalls only one batch.
	target, targetCLI := startCluster(t, localcluster.Config{NodeCount: 1})
	client, ctx := openClient(t, target.Endpoints()), newContext(t)
	blocker, err := client.Begin(ctx, primakv.WithLockTTL(primakv.MaxLockTTL))
	require.NoError(t, err)
	require.NoError(t, blocker.Delete(getBankAccountKey(0)))
	_, err = blocker.Prepare(ctx)
	require.NoError(t, err)
	checksum, err := strconv.ParseUint(written.Checksum, 16, 64)
	require.NoError(t, err)
	restorer := (*internalclient.Client)(client)
	_, err = restorer.SetRestoreState(ctx, &wire.RestoreState{
		Version: 1, IsIncomplete: true, Phase: wire.RestorePhase_RESTORE_LOADING, Checksum: checksum, RunId: "earlier",
	})
	require.NoError(t, err)

	targetCLI.requireFailure(exitUnavailable, "Run the same command again", "restore", path, "--timeout=2s")
	targetCLI.requireFailure(exitUnavailable, "only part of a backup", "scan")
	require.Contains(t, targetCLI.run("status").stdout, "a restore is unfinished")
	restorer.IgnoreRestore()
	getRunID := func() string {
		state, err := restorer.GetRestoreState(ctx)
		require.NoError(t, err)
		return state.RunId
	}
	earlierRunID := getRunID()
	restore := targetCLI.start("restore", path)
	waitUntil(t, "the restore has taken over", func() bool { return getRunID() != earlierRunID })
	interrupted := restore.stop(syscall.SIGINT)
	require.Equal(t, exitInterrupted, interrupted.exitCode, "%s", interrupted)
	require.Contains(t, interrupted.stderr, "Run the same command again")
	targetCLI.requireFailure(exitFailure, "only part of a backup", "backup", path+".partial")

	require.NoError(t, blocker.Rollback(ctx))
	targetCLI.requireSuccess("restore", path)
	require.Equal(t, sourceCLI.requireSuccess("scan"), targetCLI.requireSuccess("scan"))
}

// The endpoint has no listener, so exitUsage shows that the path is checked before connecting.
func TestBackupRefusesAnInvalidPathAtOnce(t *testing.T) {
	t.Parallel()
	cli, directory := newCLI(t), t.TempDir()
	existing, inAbsentDirectory := filepath.Join(directory, "existing"), filepath.Join(directory, "absent", "backup.pkv")
	require.NoError(t, os.WriteFile(existing, []byte("content"), 0o600))
	for path, message := range map[string]string{
		"":                       "is empty",
		existing:                 "never overwrites",
		directory:                "never overwrites",
		existing + "/backup.pkv": "not a directory",
		inAbsentDirectory:        inAbsentDirectory + ": no such file or directory",
	} {
		cli.requireFailure(exitUsage, message, "backup", path, "--timeout=1s")
	}
	cli.requireFailure(exitUnavailable, "--timeout", "backup", filepath.Join(directory, "valid.pkv"), "--timeout=100ms")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "the check leaves no file")
}
