package primakv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
)

func TestSlowLoopWithRetryOfCommitsBesideUpdates(t *testing.T) { commitSlowLoop(t, true, 20) }

func TestSlowLoopWithoutRetryOfCommitsBesideUpdates(t *testing.T) { commitSlowLoop(t, false, 100) }

func commitSlowLoop(t *testing.T, usesRetryOf bool, maxAttemptCount int) {
	f := newFixture(t)
	keys := f.makeKeys(3)
	rewrite := func(txn *primakv.Txn, keys [][]byte) error {
		_, err := txn.BatchGet(f.ctx, keys)
		return errors.Join(err, putAll(txn, keys, "value"))
	}
	running, stop := context.WithCancel(f.ctx)
	defer stop()
	var workers errgroup.Group
	for index := range 2 * len(keys) {
		workers.Go(func() (err error) {
			for err == nil && running.Err() == nil {
				err = client.Update(f.ctx, func(txn *primakv.Txn) error { return rewrite(txn, keys[index/2:][:1]) })
			}
			return err
		})
	}
	var txn *primakv.Txn
	for attemptCount, err := 0, primakv.ErrConflict; err != nil; attemptCount++ {
		require.Less(t, attemptCount, maxAttemptCount, "the last error is %v", err)
		if usesRetryOf {
			txn = f.begin(primakv.WithRetryOf(txn))
		} else {
			txn = f.begin()
		}
		require.NoError(t, rewrite(txn, keys))
		time.Sleep(300 * time.Millisecond)
		err = txn.Commit(f.ctx)
	}
	stop()
	require.NoError(t, workers.Wait())
}

func TestWithRetryOfAcceptsATransactionInAnyState(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(1)
	open, rolledBack, conflicted, committed := f.begin(), f.begin(), f.beginWrite(keys, "first"), f.beginWrite(keys, "second")
	require.NoError(t, errors.Join(rolledBack.Rollback(f.ctx), committed.Commit(f.ctx)))
	require.ErrorIs(t, conflicted.Commit(f.ctx), primakv.ErrConflict)
	for _, previous := range []*primakv.Txn{nil, open, rolledBack, committed, conflicted, conflicted} {
		require.NoError(t, f.beginWrite(keys, "begin", primakv.WithRetryOf(previous)).Commit(f.ctx))
		f.expectValues(keys, []byte("begin"))
		require.NoError(t, client.Update(f.ctx, func(txn *primakv.Txn) error { return putAll(txn, keys, "update") }, primakv.WithRetryOf(previous)))
		f.expectValues(keys, []byte("update"))
	}
}
