package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/wire"
)

func TestQueueWaitersHoldAPartOfTheCallBudget(t *testing.T) {
	gate := newCallGate(newBudgets(256 << 20)) // It has 1,024 calls.
	var permits []*gatePermit
	admitUntilRefusal := func(keys ...string) (admittedCount int) {
		var spans []*wire.Span
		for _, key := range keys {
			spans = append(spans, &wire.Span{Key: []byte(key)})
		}
		for ; ; admittedCount++ {
			permit := gate.newPermit(new(unlockedCluster), 1, nil)
			permits = append(permits, permit)
			if err := permit.admitQueueWait(spans); err != nil {
				require.ErrorIs(t, err, coordinator.ErrOverloaded)
				return admittedCount
			}
		}
	}
	for range 2 {
		require.Equal(t, 512+128, admitUntilRefusal("a"))
		require.Zero(t, admitUntilRefusal("b", "a"), "each queue of a call counts")
		require.Equal(t, 64, admitUntilRefusal("b"))
		otherCount := 0
		for key := 'c'; key <= 'z'; key++ {
			otherCount += admitUntilRefusal(string(key))
		}
		require.Equal(t, 64, otherCount, "all keys together hold at most 768 calls")
		require.NoError(t, gate.newPermit(new(unlockedCluster), 1, nil).admitQueueWait(nil), "a call without a queue")

		for _, permit := range permits {
			permit.release()
		}
		require.Empty(t, gate.queueWaiters.countByKey)
	}
}
