package primakv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

func TestWatchOfAnEndedTxnWithoutASnapshotReportsADeletion(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(2)
	f.write(keys[:1], "old")
	var ended *primakv.Txn
	require.NoError(t, client.View(f.ctx, func(txn *primakv.Txn) error {
		ended = txn
		return nil
	}))
	watch := ended.Watch(keys[0], keys[1])
	require.NoError(t, client.Update(f.ctx, func(txn *primakv.Txn) error { return txn.Delete(keys[0]) }))
	require.NoError(t, watch.Wait(f.ctx))
}
