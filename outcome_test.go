package primakv_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/testcluster"
)

// startPrivateCluster returns a client of a cluster that the test may stop.
func startPrivateCluster(t *testing.T) (_ *primakv.Client, stopCluster func()) {
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	stopCluster = sync.OnceFunc(func() { require.NoError(t, cluster.Close()) })
	t.Cleanup(stopCluster)
	opened, err := primakv.Open(t.Context(), primakv.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened, stopCluster
}

func TestUnavailableReadAbortsTheAttempt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	private, stopCluster := startPrivateCluster(t)
	reader, err := private.Begin(ctx)
	require.NoError(t, err)
	scanner, err := private.Begin(ctx)
	require.NoError(t, err)
	stopCluster()

	var scanErr error
	var group sync.WaitGroup
	group.Go(func() {
		for _, scanErr = range scanner.Scan(ctx, nil, nil, primakv.ScanOptions{}) {
			break
		}
	})
	_, getErr := reader.Get(ctx, []byte("key"))
	group.Wait()
	for txn, readErr := range map[*primakv.Txn]error{reader: getErr, scanner: scanErr} {
		require.ErrorIs(t, readErr, primakv.ErrUnavailable)
		require.ErrorIs(t, txn.Put([]byte("key"), nil), primakv.ErrTxnAborted)
		require.ErrorIs(t, txn.Commit(ctx), primakv.ErrTxnAborted)
	}
}

func TestUpdateRollsBackAfterPrepare(t *testing.T) {
	errRefused := errors.New("refused by the application")
	for name, fail := range map[string]func(cancel func()) error{
		"error":           func(func()) error { return errRefused },
		"panic":           func(func()) error { panic(errRefused) },
		"ended context":   func(cancel func()) error { cancel(); return errRefused },
		"retryable error": func(func()) error { return primakv.ErrUnavailable },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			keys, runCount := f.makeKeys(10), 0
			var prepared primakv.PreparedTxn
			update := func() {
				require.ErrorIs(t, client.Update(ctx, func(txn *primakv.Txn) (err error) {
					if runCount++; runCount > 1 {
						return errRefused
					}
					require.NoError(t, putAll(txn, keys, "value"))
					prepared, err = txn.Prepare(ctx)
					require.NoError(t, err)
					return fail(cancel)
				}, longTTL), errRefused)
			}
			if name == "panic" {
				require.PanicsWithValue(t, errRefused, update)
			} else {
				update()
			}
			require.Equal(t, name == "retryable error", runCount > 1)
			_, err := client.CommitPrepared(f.ctx, prepared)
			require.ErrorIs(t, err, primakv.ErrTxnAborted)
			f.expectValues(keys, nil)
		})
	}
}

func TestUpdateReportsCommitThatPrecededTheRollback(t *testing.T) {
	for name, commit := range map[string]func(fixture, *primakv.Txn) error{
		"Commit": func(f fixture, txn *primakv.Txn) error { return txn.Commit(f.ctx) },
		"CommitPrepared": func(f fixture, txn *primakv.Txn) error {
			prepared, prepareErr := txn.Prepare(f.ctx)
			_, commitErr := client.CommitPrepared(f.ctx, prepared)
			return errors.Join(prepareErr, commitErr)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			keys := f.makeKeys(10)
			err := client.Update(f.ctx, func(txn *primakv.Txn) error {
				require.NoError(t, errors.Join(putAll(txn, keys, "value"), commit(f, txn)))
				return fmt.Errorf("another participant: %w", primakv.ErrUnavailable)
			}, longTTL)
			require.ErrorIs(t, err, primakv.ErrTxnCommitted)
			require.NotErrorIs(t, err, primakv.ErrUnavailable)
			f.expectValues(keys, []byte("value"))
		})
	}
}

func TestUnansweredRollbackOfUpdateIsAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	private, stopCluster := startPrivateCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	var id primakv.TxnID
	err := private.Update(ctx, func(txn *primakv.Txn) error {
		require.NoError(t, txn.Put([]byte("key"), nil))
		_, err := txn.Prepare(ctx)
		require.NoError(t, err)
		id = txn.ID()
		stopCluster()
		cancel()
		return primakv.ErrUnavailable
	})
	requireUnknownOutcome(t, err, id)
	require.NotErrorIs(t, err, primakv.ErrUnavailable)
}

func requireUnknownOutcome(t *testing.T, err error, id primakv.TxnID) {
	t.Helper()
	var unknown *primakv.OutcomeUnknownError
	require.ErrorAs(t, err, &unknown)
	require.Equal(t, id, unknown.ID)
}

// observedContext calls onWait whenever a call waits for its end.
type observedContext struct {
	context.Context
	onWait func()
}

func (c observedContext) Done() <-chan struct{} {
	c.onWait()
	return c.Context.Done()
}

func TestCloseLeavesUnansweredCommitsUnknown(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	private, stopCluster := startPrivateCluster(t)
	var txns [2]*primakv.Txn
	for index := range txns {
		var err error
		txns[index], err = private.Begin(ctx)
		require.NoError(t, err)
		require.NoError(t, txns[index].Put(fmt.Append(nil, index), nil))
	}
	prepared, err := txns[0].Prepare(ctx)
	require.NoError(t, err)
	stopCluster()

	var preparedErr error
	var started, finished sync.WaitGroup
	started.Add(1)
	finished.Go(func() {
		_, preparedErr = private.CommitPrepared(observedContext{ctx, sync.OnceFunc(started.Done)}, prepared)
	})
	started.Wait()
	require.NoError(t, private.Close())
	finished.Wait()
	requireUnknownOutcome(t, preparedErr, txns[0].ID())
	for range 2 {
		requireUnknownOutcome(t, txns[0].Commit(ctx), txns[0].ID())
	}

	_, err = private.CommitPrepared(ctx, prepared)
	require.Equal(t, primakv.ErrClosed, err, "the call has sent nothing")
	err = txns[1].Commit(ctx)
	require.ErrorIs(t, err, primakv.ErrClosed)
	require.NotErrorIs(t, err, primakv.ErrOutcomeUnknown)
}
