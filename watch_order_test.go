package primakv_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

// watchResultTimeout bounds the wait for a watch whose commit has been acknowledged.
const watchResultTimeout = 10 * time.Second

func TestWatchReportsACommitOfAnOlderTransaction(t *testing.T) {
	for _, isWaiting := range []bool{false, true} {
		t.Run(fmt.Sprint("isWaiting=", isWaiting), func(t *testing.T) {
			f := newFixture(t)
			writer := f.beginWrite(f.makeKeys(1), "new")
			writer.ID()
			watch := f.watchPrefix()
			wait := func(ctx context.Context) error {
				ctx, cancel := context.WithTimeout(ctx, watchResultTimeout)
				defer cancel()
				return watch.Wait(ctx)
			}
			if isWaiting {
				result := f.startWait(wait)
				require.NoError(t, writer.Commit(f.ctx))
				require.NoError(t, <-result)
			} else {
				require.NoError(t, writer.Commit(f.ctx))
			}
			require.NoError(t, wait(f.ctx))
		})
	}
}

// watchPrefix returns a watch of the fixture's keys, from a transaction that reads nothing.
func (f fixture) watchPrefix() (watch *primakv.Watch) {
	f.Helper()
	prefix := f.makeKey("")
	require.NoError(f, client.View(f.ctx, func(txn *primakv.Txn) error {
		watch = txn.Watch(prefix, primakv.PrefixEnd(prefix))
		return nil
	}))
	return watch
}

func TestWatchReportsACommitThatWasPreparedBeforeIt(t *testing.T) {
	f := newFixture(t)
	prepared, err := f.beginWrite(f.makeKeys(3), "new", primakv.WithLockTTL(time.Minute)).Prepare(f.ctx)
	require.NoError(t, err)
	watch := f.watchPrefix()
	_, err = client.CommitPrepared(f.ctx, prepared)
	require.NoError(t, err)
	f.waitUntilUnlocked()
	ctx, cancel := context.WithTimeout(f.ctx, watchResultTimeout)
	defer cancel()
	require.NoError(t, watch.Wait(ctx))
}

func TestLastingLockFiresNoWatch(t *testing.T) {
	f := newFixture(t)
	holder := f.beginWrite([][]byte{f.makeKey("{a}locked")}, "new", primakv.WithLockTTL(time.Minute))
	_, err := holder.Prepare(f.ctx)
	require.NoError(t, err)
	f.write([][]byte{f.makeKey("{a}free")}, "after the lock and before the snapshot")
	result := f.startWait(f.watchPrefix().Wait)
	require.NoError(t, holder.Commit(f.ctx))
	require.NoError(t, <-result)
}
