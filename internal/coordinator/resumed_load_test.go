package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestResumedReadsOfAnUnavailableShardDelayNoBegin(t *testing.T) {
	h := newHarness(t)
	const callerCount = 20
	limit := h.coordinator.clientWindow.GetLimit()
	for range 5 {
		for range callerCount {
			txn := h.resume(ReadSet{})
			read, err := txn.NewRead([][]byte{key2})
			require.NoError(t, err)
			read.Fetch(func(error) { txn.Release() })
		}
		h.begin(Options{}).Release()
		h.advance(RequestTimeout)
		for range callerCount {
			h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "read@2")
		}
	}
	require.GreaterOrEqual(t, h.coordinator.clientWindow.GetLimit(), limit)
}

func TestSuccessfulResumedReadLeavesNothingInTheClientWindow(t *testing.T) {
	h := newHarness(t)
	h.read(h.resume(ReadSet{}), key1, new(wire.Value))
	require.Zero(t, h.coordinator.clientWindow.CountDemand())
}
