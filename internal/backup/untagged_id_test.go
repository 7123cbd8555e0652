package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

func TestUntaggedIDOfTheSourceMatchesNoRecordOfARestoredCluster(t *testing.T) {
	source, ctx, primary := startCluster(t), t.Context(), []byte("payment")
	var committed coordinator.TxnID
	for range 200 { // The target then passes this start timestamp only after the restore, unless that skips it.
		txn, err := source.Begin(ctx, coordinator.Options{})
		require.NoError(t, err)
		require.NoError(t, txn.Put(primary, []byte("sent")))
		require.NoError(t, txn.Commit(ctx))
		committed = coordinator.TxnID{StartTS: txn.ID().StartTS, Primary: primary}
	}
	entries := backUpEntries(t, source, newOptions(func() {}))

	for _, isAbortedBeforeRestore := range []bool{false, true} {
		t.Run(fmt.Sprint("isAbortedBeforeRestore=", isAbortedBeforeRestore), func(t *testing.T) {
			target, ctx := startCluster(t), t.Context()
			// abortOwnTxn aborts the transaction of the target that has the start timestamp of committed, if there can be one.
			abortOwnTxn := func() {
				for {
					txn, err := target.Begin(ctx, coordinator.Options{Primary: primary})
					require.NoError(t, err)
					id := txn.ID()
					txn.Release()
					if id.StartTS+1<<24 < committed.StartTS {
						t.Log("a leader change has moved the source's oracle beyond the reach of the target")
						return
					}
					if id.StartTS < committed.StartTS {
						continue
					}
					if id.StartTS-committed.StartTS < 1<<40 {
						id.StartTS = committed.StartTS
						_, err = target.Abort(ctx, id, nil)
						require.NoError(t, err)
					}
					return
				}
			}
			if isAbortedBeforeRestore {
				abortOwnTxn()
			}
			require.NoError(t, openEntries(t, entries).Restore(ctx, target, newOptions(func() {})))
			abortOwnTxn()
			outcome, err := target.GetStatus(ctx, committed)
			require.ErrorIs(t, err, coordinator.ErrInvalidArgument, "outcome %+v", outcome)
		})
	}
}
