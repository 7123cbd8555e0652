package lockbudget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

func TestWaitersAreGrantedOldestFirst(t *testing.T) {
	budget := New(100)
	held, overdraft := budget.Charge(1, 100), budget.Charge(2, maxOverdraftSize)
	var granted []keyspace.Timestamp
	for _, startTS := range []keyspace.Timestamp{30, 10, 20} {
		_, isGranted := budget.Reserve(startTS, 60, func() { granted = append(granted, startTS) })
		require.False(t, isGranted)
	}
	overdraft.Release()
	require.Equal(t, []keyspace.Timestamp{10}, granted, "only one transaction overdraws the limit")
	held.Release()
	require.Equal(t, []keyspace.Timestamp{10}, granted, "120 bytes exceed the limit")
}

func TestEverOlderTransactionsCannotOverdrawWithoutBound(t *testing.T) {
	const limit, size = 16 << 20, 1 << 20
	budget := New(limit)
	for startTS := keyspace.Timestamp(1000); startTS > 0; startTS-- {
		budget.Reserve(startTS, size, nil)
	}
	require.EqualValues(t, limit+maxOverdraftSize, budget.largeUsage)
}

// Each transaction needs all of its reservations, which together exceed the limit, before it releases any.
func TestPartialReservationsDoNotDeadlock(t *testing.T) {
	const txnCount, partCount, partSize = 20, 8, 100
	for seed := range uint64(50) {
		budget := New(partCount * partSize / 2)
		var order []int
		for txn := range txnCount {
			order = append(order, slices.Repeat([]int{txn}, partCount)...)
		}
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		reservations, grantCounts := make([][]*Reservation, txnCount), make([]int, txnCount)
		for _, txn := range order {
			reservation, isGranted := budget.Reserve(keyspace.Timestamp(txn+1), partSize, func() { grantCounts[txn]++ })
			if reservations[txn] = append(reservations[txn], reservation); isGranted {
				grantCounts[txn]++
			}
		}
		for range txnCount {
			txn := slices.Index(grantCounts, partCount)
			require.NotEqual(t, -1, txn, "seed %d", seed)
			grantCounts[txn] = 0
			for _, reservation := range reservations[txn] {
				reservation.Release()
			}
		}
		require.Zero(t, budget.largeUsage)
		require.Empty(t, budget.usageByTxn)
	}
}
