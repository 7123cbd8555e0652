package bufferbudget

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOrderedBudgetGrantsAnOversizedReservationBeforeLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewOrdered(100)
		first, oversized, later := budget.NewReservation(nil), budget.NewReservation(nil), budget.NewReservation(nil)
		require.True(t, first.TryGrow(10))
		result := make(chan error, 1)
		go func() { result <- oversized.Grow(t.Context(), 300) }()
		synctest.Wait()
		require.Empty(t, result)
		require.False(t, later.TryGrow(1))
		first.Release()
		require.NoError(t, <-result)
		require.False(t, later.TryGrow(1))
		oversized.Shrink(210)
		require.False(t, later.TryGrow(11))
		require.True(t, later.TryGrow(10))
	})
}
