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
			prefix := f.makeKey("")
			writer := f.beginWrite(f.makeKeys(1), "new")
			writer.ID()
			var watch *primakv.Watch
			require.NoError(t, client.View(f.ctx, func(txn *primakv.Txn) error {
				watch = txn.Watch(prefix, primakv.PrefixEnd(prefix))
				return nil
			}))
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
