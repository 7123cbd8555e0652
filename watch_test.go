package primakv_test

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

// startWait runs wait in the background, and requires that it blocks at first.
func (f fixture) startWait(wait func(context.Context) error) <-chan error {
	f.Helper()
	result := make(chan error, 1)
	go func() { result <- wait(f.ctx) }()
	time.Sleep(50 * time.Millisecond)
	require.Empty(f, result)
	return result
}

func TestWatchReportsCommitsThatTheSnapshotLacks(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(3)
	f.write(keys, "old")
	var watch *primakv.Watch
	require.NoError(t, client.View(f.ctx, func(txn *primakv.Txn) error {
		watch = txn.Watch(keys[0], keys[2])
		return nil
	}))
	f.write(keys[2:], "outside")
	result := f.startWait(watch.Wait)
	require.NoError(t, client.Update(f.ctx, func(txn *primakv.Txn) error { return txn.Delete(keys[1]) }))
	require.NoError(t, <-result)
	require.NoError(t, watch.Wait(f.ctx), "the change precedes this call")
}

func TestWatchReportsAnEntryThatSkipLockedOmitted(t *testing.T) {
	f := newFixture(t)
	prefix := f.makeKey("")
	f.write(f.makeKeys(1), "job")
	holder := f.beginWrite(f.makeKeys(1), "taken", primakv.WithLockTTL(time.Minute))
	_, err := holder.Prepare(f.ctx)
	require.NoError(t, err)

	txn := f.begin()
	watch := txn.Watch(prefix, primakv.PrefixEnd(prefix))
	require.Empty(t, f.scanKeys(txn, prefix, primakv.ScanOptions{SkipLocked: true}))
	require.NoError(t, txn.Rollback(f.ctx))
	result := f.startWait(watch.Wait)
	require.NoError(t, holder.Rollback(f.ctx))
	require.NoError(t, <-result)
}

func TestWaitForDueEntry(t *testing.T) {
	f := newFixture(t)
	prefixes, dueAt := [][]byte{f.makeKey("{a}"), f.makeKey("{b}")}, time.Now().Add(200*time.Millisecond)
	f.write([][]byte{
		binary.BigEndian.AppendUint64(f.makeKey("{a}"), uint64(dueAt.Add(time.Hour).UnixNano())),
		binary.BigEndian.AppendUint64(f.makeKey("{b}"), uint64(dueAt.UnixNano())),
	}, "job")
	index, err := client.WaitForDueEntry(f.ctx, prefixes...)
	require.NoError(t, err)
	require.Equal(t, 1, index)
	index, err = client.WaitForEntry(f.ctx, f.makeKey("{c}"), prefixes[0])
	require.NoError(t, err)
	require.Equal(t, 1, index)
}

func TestWaitErrors(t *testing.T) {
	f := newFixture(t)
	_, err := client.WaitForEntry(f.ctx)
	require.ErrorIs(t, err, primakv.ErrInvalidArgument)
	_, err = client.WaitForEntry(f.ctx, make([]byte, primakv.MaxKeySize+2))
	require.ErrorIs(t, err, primakv.ErrTooLarge)
	txn := f.begin()
	require.ErrorIs(t, txn.Watch([]byte("b"), []byte("a")).Wait(f.ctx), primakv.ErrInvalidArgument)
	require.NoError(t, txn.Rollback(f.ctx))

	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Millisecond)
	defer cancel()
	_, err = client.WaitForEntry(ctx, f.makeKey(""))
	require.ErrorIs(t, err, context.DeadlineExceeded)

	closing, err := primakv.Open(f.ctx, primakv.Config{Endpoints: endpoints})
	require.NoError(t, err)
	result := f.startWait(func(ctx context.Context) error {
		_, err := closing.WaitForEntry(ctx, f.makeKey(""))
		return err
	})
	require.NoError(t, closing.Close())
	require.ErrorIs(t, <-result, primakv.ErrClosed)
}
