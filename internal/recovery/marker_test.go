package recovery

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestMarkerHoldsTheLastEntryOfEachGroup(t *testing.T) {
	marker := make(Marker, 2)
	for index := range uint64(3) {
		marker.SetDurableEntry(1, Position{2, index})
		require.Equal(t, Position{2, index}, marker.GetDurableEntry(1))
	}
	require.Zero(t, marker.GetDurableEntry(0))
}

func TestMarkerLayoutMatchesItsFormatVersion(t *testing.T) {
	require.Equal(t, [2]uintptr{2, 64}, [2]uintptr{MarkerFormatVersion, unsafe.Sizeof(MarkerSlot{})})
}

// A release without ballots may rebuild the replica without its vote, or in an earlier term.
func TestWriteOfAnEarlierReleaseVoidsTheBallot(t *testing.T) {
	marker, ballot := make(Marker, 1), MakeBallot(3, true)
	marker.SetDurableBallot(0, ballot)
	marker.SetDurableEntry(0, Position{3, 1})
	require.Equal(t, ballot, marker.GetDurableBallot(0))

	for _, writeSlot := range []func(){func() {}, func() { marker.SetDurableEntry(0, Position{3, 2}) }} {
		marker[0].writeCount.Add(1) // As in that release's SetDurableEntry.
		writeSlot()
		require.Zero(t, marker.GetDurableBallot(0))
		marker.SetDurableBallot(0, ballot)
		require.Equal(t, ballot, marker.GetDurableBallot(0))
	}
}
