package primakv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
)

// TestCommitFailsAfterAcknowledgedChangeOfReadKey withholds the Finalize of the change, so that the shard of the
// lease has only its lock.
func TestCommitFailsAfterAcknowledgedChangeOfReadKey(t *testing.T) {
	f := newFixture(t)
	for _, lease := range f.makeKeys(8) {
		holder := f.begin(longTTL)
		_, err := holder.Get(f.ctx, lease)
		require.ErrorIs(t, err, primakv.ErrNotFound)
		revoker := f.beginWrite([][]byte{f.makeKey("primary"), lease}, "revoked", longTTL)
		require.NoError(t, primakvtest.Abandon(f.ctx, revoker, primakvtest.AfterPrimaryCommit))

		require.NoError(t, holder.Put(append(lease, "/result"...), nil))
		require.ErrorIs(t, holder.Commit(f.ctx), primakv.ErrConflict)
	}
}

func TestPrepareWithoutWritesValidatesTheReads(t *testing.T) {
	f := newFixture(t)
	keys, txn := f.makeKeys(1), f.begin()
	_, err := txn.BatchGet(f.ctx, keys)
	require.NoError(t, err)
	f.write(keys, "value")
	_, err = txn.Prepare(f.ctx)
	require.ErrorIs(t, err, primakv.ErrConflict)
}
