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
