package primakv_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

// TestUpdateRerunsAfterOutdatedEarlyRead commits a writer between the first read of an Update and the rest
// of its function. That commit usually lies below the Update's start timestamp.
func TestUpdateRerunsAfterOutdatedEarlyRead(t *testing.T) {
	f, errRefused := newFixture(t), errors.New("refused by the application")
	keys := f.makeKeys(2)
	for name, test := range map[string]struct {
		finish      func(txn *primakv.Txn, firstValue []byte) error
		expectedErr error
	}{
		"no write": {finish: func(*primakv.Txn, []byte) error { return nil }},
		"error":    {finish: func(*primakv.Txn, []byte) error { return errRefused }, expectedErr: errRefused},
		"rollback": {finish: func(txn *primakv.Txn, _ []byte) error {
			return errors.Join(errRefused, txn.Rollback(f.ctx))
		}, expectedErr: errRefused},
		"ID and rollback": {finish: func(txn *primakv.Txn, _ []byte) error {
			require.NotZero(t, txn.ID().StartTS)
			return errors.Join(errRefused, txn.Rollback(f.ctx))
		}, expectedErr: errRefused},
		"second read and rollback": {finish: func(txn *primakv.Txn, firstValue []byte) error {
			value, err := txn.Get(f.ctx, keys[1])
			if err != nil {
				return txn.Rollback(f.ctx)
			}
			require.Equal(t, firstValue, value)
			return nil
		}},
	} {
		for runCount := 0; runCount < 2; { // The context of f ends this loop if no rerun occurs.
			runCount = 0
			f.write(keys, "old")
			writer := f.beginWrite(keys, "new", longTTL)
			var firstValue []byte
			err := client.Update(f.ctx, func(txn *primakv.Txn) (err error) {
				firstValue, err = txn.Get(f.ctx, keys[0])
				require.NoError(t, err, name)
				require.NoError(t, writer.Commit(f.ctx), name)
				runCount++
				return test.finish(txn, firstValue)
			})
			require.ErrorIs(t, err, test.expectedErr, name)
			require.Equal(t, runCount > 1, string(firstValue) == "new", name)
		}
	}
}

// TestUpdateReturnsNoErrorFromOutdatedEarlyRead ends the context before the read can be confirmed.
func TestUpdateReturnsNoErrorFromOutdatedEarlyRead(t *testing.T) {
	f := newFixture(t)
	for _, key := range f.makeKeys(1000) {
		writer := f.beginWrite([][]byte{key, f.makeKey("other")}, "new", longTTL)
		ctx, cancel := context.WithCancel(f.ctx)
		var reader *primakv.Txn
		updateErr := client.Update(ctx, func(txn *primakv.Txn) error {
			defer cancel()
			reader = txn
			_, err := txn.Get(ctx, key)
			require.NoError(t, writer.Commit(f.ctx))
			return err
		})
		outcome, err := client.GetStatus(f.ctx, writer.ID())
		require.NoError(t, err)
		if outcome.CommitTS <= reader.ID().StartTS {
			require.NotErrorIs(t, updateErr, primakv.ErrNotFound)
			require.ErrorIs(t, updateErr, context.Canceled)
			return
		}
	}
	t.Fatal("no writer committed below the start timestamp of its reader")
}
