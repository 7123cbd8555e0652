package lockbudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargestPrewritesAreInTransitOneAtATime(t *testing.T) {
	const size = 9 << 20
	budget, share := New(16<<20), Share{ShardCount: 16}
	first, isGranted := budget.Reserve(share, 30, size, nil)
	require.True(t, isGranted)
	grantCount := 0
	_, isGranted = budget.Reserve(share, 20, size, func() { grantCount++ })
	require.False(t, isGranted, "the second prewrite was granted before the first was replicated")
	require.True(t, budget.IsWaitingForReplication())
	_, isGranted = budget.Reserve(Share{PrimaryGroup: 1, ShardCount: 16}, 40, MinLargeSize, nil)
	require.True(t, isGranted, "a prewrite within its share does not wait")

	budget.Charge(share, 30, size)
	first.Release()
	require.Equal(t, 1, grantCount, "the locks of the first prewrite are not in transit")
}

func TestPrewriteThatWaitsForALockIsNotInTransit(t *testing.T) {
	budget, share := New(16<<20), Share{ShardCount: 16}
	waiting, _ := budget.Reserve(share, 30, 5<<20, nil)
	grantCount := 0
	budget.Reserve(share, 20, 5<<20, func() { grantCount++ })
	waiting.EndTransit()
	require.Equal(t, 1, grantCount)
	waiting.Release()
	require.EqualValues(t, 5<<20, budget.transitUsage)
}

func TestTransactionWithTheOverdraftPassesOlderWaitersAfterAWaitForReplication(t *testing.T) {
	const size = 5 << 20
	budget, share := New(16<<20), Share{ShardCount: 16}
	budget.Charge(share, 40, 35<<20)
	first, isGranted := budget.Reserve(share, 30, size, nil)
	require.True(t, isGranted)
	budget.Reserve(share, 20, size, func() { t.Error("the older transaction was granted above the overdraft") })
	grantCount := 0
	budget.Reserve(share, 30, size, func() { grantCount++ })
	require.Zero(t, grantCount)
	budget.Charge(share, 30, size)
	first.Release()
	require.Equal(t, 1, grantCount)
}
