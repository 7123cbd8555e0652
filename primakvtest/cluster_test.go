package primakvtest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
)

func TestAbandonLeavesLocksUntilAbort(t *testing.T) {
	const keyCount = 20
	ctx, client := t.Context(), primakvtest.StartCluster(t)
	countLocks := func() (count int) {
		for _, err := range client.ListLocks(ctx) {
			require.NoError(t, err)
			count++
		}
		return count
	}
	for _, phase := range []primakvtest.Phase{primakvtest.AfterPartialPrewrite, primakvtest.AfterFullPrewrite} {
		txn, err := client.Begin(ctx, primakv.WithLockTTL(primakv.MaxLockTTL))
		require.NoError(t, err)
		var keys [][]byte
		for index := range keyCount {
			keys = append(keys, fmt.Append(nil, index))
			require.NoError(t, txn.Put(keys[index], nil))
		}
		require.NoError(t, primakvtest.Abandon(ctx, txn, phase))
		require.Positive(t, countLocks())
		require.Equal(t, phase == primakvtest.AfterFullPrewrite, countLocks() == keyCount)

		outcome, err := client.Abort(ctx, txn.ID(), keys...)
		require.NoError(t, err)
		require.Equal(t, primakv.Aborted, outcome.State)
		require.Zero(t, countLocks())
	}
}
