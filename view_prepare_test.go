package primakv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

func TestPrepareInAViewIsRefused(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(1)
	f.write(keys, "old")
	require.NoError(t, client.View(f.ctx, func(txn *primakv.Txn) error {
		_, err := txn.Get(f.ctx, keys[0])
		require.NoError(t, err)
		f.write(keys, "new")
		_, err = txn.Prepare(f.ctx)
		require.ErrorIs(t, err, primakv.ErrInvalidArgument)
		return nil
	}))
}
