package decode

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestCopiesShareALongListOfParticipantsButNotWithTheirSource(t *testing.T) {
	expected := make([]uint32, 1024)
	for index := range expected {
		expected[index] = uint32(index + 1)
	}
	var copies [2]Prewrite
	for index := range copies {
		source := &wire.PrewriteRequest{Participants: slices.Clone(expected)}
		copies[index].CopyFrom(source)
		clear(source.Participants)
		runtime.GC()
		require.Equal(t, expected, copies[index].Participants)
	}
	require.Same(t, &copies[0].Participants[0], &copies[1].Participants[0])
}
