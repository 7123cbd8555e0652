package txnstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestFinalizeSucceedsOnTheMarkerOfAnAbortWithAWrongPrimary(t *testing.T) {
	marker, err := decide("abort", []byte("other"), Record{}, 0)
	require.Nil(t, err)
	for _, test := range []struct {
		name     string
		horizon  uint64
		expected wire.ErrorCode
	}{
		{"finalize-aborted", 0, success},
		{"finalize-committed", startTS + 1, success},
		{"finalize-committed", startTS, wire.ErrorCode_WRONG_PRIMARY}, // The record of a participant would still exist.
	} {
		after, err := decide(test.name, primary, marker, test.horizon)
		require.Equal(t, test.expected, err.GetCode(), "%s with horizon %d", test.name, test.horizon)
		require.Equal(t, marker, after)
	}
}
