package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestUnacknowledgedPinIsAlsoSentAsHeartbeat(t *testing.T) {
	h := newHarness(t)
	h.begin(Options{})
	h.loop.Advance(pinInterval)
	h.expectSent("pin@0")
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "pin@0")
	for range 2 {
		h.loop.Advance(pinInterval)
		requests := h.expectSent("pin@0", "pin@0")
		require.Equal(t, encodeMessage(t, requests[0]), encodeMessage(t, requests[1]))
		require.Nil(t, h.exchanges[len(h.exchanges)-2].done, "a heartbeat gets no response")
	}
	h.answer(emptyResponse, "pin@0") // This does not acknowledge the latest renewal.
	h.loop.Advance(pinInterval)
	h.expectSent("pin@0", "pin@0")
	h.answer(emptyResponse, "pin@0", "pin@0")
	h.loop.Advance(pinInterval)
	h.expectSent("pin@0")
}

func TestForwardedPinIsAHeartbeatUnlessItIsARelease(t *testing.T) {
	h := newHarness(t)
	txn := h.begin(Options{})
	h.forwardToShard4()
	h.loop.Advance(2 * pinInterval)
	require.True(t, h.expectSent("forward@4", "forward@4", "forward@4")[1].GetForward().IsHeartbeat)
	txn.Discard(errRolledBack)
	h.loop.Advance(0)
	h.coordinator.releasePin()
	release := h.expectSent("forward@4")[0]
	require.True(t, unwrapRequest(t, release).GetPin().Release)
	require.False(t, release.GetForward().IsHeartbeat)
}

func TestLowerPinHasANewClientID(t *testing.T) {
	h := newHarness(t)
	older := h.beginLazily()
	h.oracleTS = scriptedCommitTS
	h.begin(Options{})
	h.loop.Advance(pinInterval)
	higherPin := h.expectSent("pin@0")[0].GetPin()
	h.answer(emptyResponse, "pin@0")
	older.setStartTS(scriptedCommitTS)
	h.loop.Advance(pinInterval)
	lowerPin := h.expectSent("pin@0")[0].GetPin()
	require.Less(t, lowerPin.StartTs, higherPin.StartTs)
	require.NotEqual(t, higherPin.ClientId, lowerPin.ClientId, "a delayed higherPin would replace lowerPin")
}
