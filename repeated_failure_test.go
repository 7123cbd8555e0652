package primakv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

func TestRepeatedPrepareAndCommitRepeatTheirValueFailure(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(8)
	require.NoError(t, f.beginWrite(keys[:1], "text").Commit(f.ctx))
	for expected, write := range map[error]func(*primakv.Txn) error{
		primakv.ErrConditionFailed: func(txn *primakv.Txn) error { return txn.PutIf(keys[0], []byte("new"), []byte("old")) },
		primakv.ErrNotInteger:      func(txn *primakv.Txn) error { return txn.Add(keys[0], 1) },
	} {
		txn := f.beginWrite(keys[1:], "value")
		require.NoError(t, write(txn))
		_, firstErr := txn.Prepare(f.ctx)
		_, repeatedErr := txn.Prepare(f.ctx)
		for _, err := range []error{firstErr, repeatedErr, txn.Commit(f.ctx)} {
			require.ErrorIs(t, err, expected)
			require.NotErrorIs(t, err, primakv.ErrTxnAborted)
		}
	}
}
