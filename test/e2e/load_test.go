package e2e

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
)

const (
	loadWorkerCount = 4
	accountCount    = 64
	// loadPause keeps several loaded clusters within two cores.
	loadPause = 5 * time.Millisecond
)

// transferLoad moves units between accounts on all shards, through Update. Each transfer also writes
// a key of its own, so the expected content of the whole cluster is known.
type transferLoad struct {
	t           *testing.T
	client      *primakv.Client
	workers     *errgroup.Group
	failure     context.Context // Ends at the first failed transaction.
	isStopping  atomic.Bool
	commitCount atomic.Int64
	balances    [accountCount]atomic.Int64
}

func startTransferLoad(t *testing.T, client *primakv.Client) *transferLoad {
	load := &transferLoad{t: t, client: client}
	load.workers, load.failure = errgroup.WithContext(t.Context())
	for worker := range loadWorkerCount {
		load.workers.Go(func() error { return load.runWorker(worker) })
	}
	t.Cleanup(func() { _ = load.workers.Wait() }) // stopAndVerify reports the error.
	load.waitForProgress()
	return load
}

func (l *transferLoad) runWorker(worker int) error {
	random := rand.New(rand.NewPCG(1, uint64(worker)))
	for sequence := 0; !l.isStopping.Load(); sequence++ {
		source, target := random.IntN(accountCount), random.IntN(accountCount)
		ctx, cancel := context.WithTimeout(l.t.Context(), hangTimeout)
		err := l.client.Update(ctx, func(txn *primakv.Txn) error {
			return errors.Join(
				adjustBalance(ctx, txn, source, -1), adjustBalance(ctx, txn, target, 1),
				txn.Put(fmt.Appendf(nil, "transfer/%d/%d", worker, sequence), nil))
		})
		cancel()
		if err != nil {
			return fmt.Errorf("transfer %d of worker %d: %w", sequence, worker, err)
		}
		l.balances[source].Add(-1)
		l.balances[target].Add(1)
		l.commitCount.Add(1)
		time.Sleep(loadPause)
	}
	return nil
}

// adjustBalance reads and writes, unlike Add, so that a stale read changes the result.
func adjustBalance(ctx context.Context, txn *primakv.Txn, account int, delta int64) error {
	balance, err := readBalance(ctx, txn, account)
	if err != nil {
		return err
	}
	return txn.Put(getAccountKey(account), binary.LittleEndian.AppendUint64(nil, uint64(balance+delta)))
}

func readBalance(ctx context.Context, txn *primakv.Txn, account int) (int64, error) {
	values, err := txn.BatchGet(ctx, [][]byte{getAccountKey(account)})
	if err != nil || values[0] == nil {
		return 0, err
	}
	return int64(binary.LittleEndian.Uint64(values[0])), nil
}

func getAccountKey(account int) []byte { return fmt.Appendf(nil, "account/%d", account) }

// waitForProgress returns after enough further commits to have used every shard.
func (l *transferLoad) waitForProgress() {
	l.t.Helper()
	expected := l.commitCount.Load() + 50
	waitUntil(l.t, "the load makes progress", func() bool {
		require.NoError(l.t, context.Cause(l.failure))
		return l.commitCount.Load() >= expected
	})
}

// stopAndVerify requires that no transaction failed and that each took effect exactly once.
func (l *transferLoad) stopAndVerify() {
	l.t.Helper()
	l.waitForProgress()
	l.isStopping.Store(true)
	require.NoError(l.t, l.workers.Wait())
	ctx := newContext(l.t)
	require.NoError(l.t, l.client.View(ctx, func(txn *primakv.Txn) error {
		for account := range accountCount {
			balance, err := readBalance(ctx, txn, account)
			if err != nil {
				return err
			}
			require.Equal(l.t, l.balances[account].Load(), balance, "account %d", account)
		}
		prefix, transferCount := []byte("transfer/"), int64(0)
		for _, err := range txn.Scan(ctx, prefix, primakv.PrefixEnd(prefix), primakv.ScanOptions{KeysOnly: true}) {
			if err != nil {
				return err
			}
			transferCount++
		}
		require.Equal(l.t, l.commitCount.Load(), transferCount)
		return nil
	}))
}
