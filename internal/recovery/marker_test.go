package recovery

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestMarkerMatchesOnlyWhatACrashCanLeave(t *testing.T) {
	record := markerRecord{durable: DiskState{1, 5, 2, Position{4, 10}}, written: Position{5, 12}}
	for disk, expected := range map[DiskState]bool{
		{1, 5, 2, Position{4, 10}}: true,
		{1, 5, 2, Position{5, 12}}: true,
		{1, 6, 0, Position{5, 11}}: true,
		{1, 5, 2, Position{4, 9}}:  false,
		{1, 5, 2, Position{3, 11}}: false,
		{1, 5, 2, Position{5, 13}}: false,
		{1, 5, 0, Position{4, 10}}: false,
		{1, 5, 3, Position{4, 10}}: false,
		{1, 4, 2, Position{4, 10}}: false,
		{7, 5, 2, Position{4, 10}}: false,
		{ReplicaID: 1}:             false,
	} {
		require.Equal(t, expected, record.matches(disk), "%+v", disk)
		require.False(t, markerRecord{}.matches(disk), "%+v", disk)
	}
}

func TestMarkerLayoutMatchesItsFormatVersion(t *testing.T) {
	require.Equal(t, [2]uintptr{1, 192}, [2]uintptr{MarkerFormatVersion, unsafe.Sizeof(MarkerSlot{})})
}

func BenchmarkRecordWriteAndSync(b *testing.B) {
	disk := DiskState{1, 1, 1, Position{1, 1}}
	state := Start(rand.New(rand.NewPCG(1, 1)), new(MarkerSlot), disk, Position{})
	state.Trust()
	for b.Loop() {
		disk.Last.Index++
		state.RecordWrite(disk.Last)
		state.RecordSync(disk)
	}
}
