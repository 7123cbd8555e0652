package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommitsPassThePrewritesThatWaitForTheEntryBudget(t *testing.T) {
	budget := &entryBudget{limit: 1}
	var granted []*entryReservation
	reserve := func(index uint64, isCommit, isLeader bool) *entryReservation {
		reservation := &entryReservation{index: index, size: 1, isCommit: isCommit}
		reservation.onGrant = func() { granted = append(granted, reservation) }
		budget.reserve(reservation, isLeader)
		return reservation
	}
	holder := reserve(1, false, false)
	reserve(2, false, true)
	reserve(3, false, true)
	reserve(4, false, false)
	reserve(5, true, false)
	budget.release(reserve(6, true, false))
	reserve(7, true, true)
	for position, expectedIndex := range []uint64{5, 7, 2, 4, 3} {
		budget.release(holder)
		holder = granted[position]
		require.Equal(t, expectedIndex, holder.index)
	}
}
