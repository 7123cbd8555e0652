package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestReplicatedPinLastsItsGracePeriodAcrossLeaderChanges(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	ts := h.getTimestamp()
	for range 90 { // Exceeds Settings.MaxPinAge.
		require.Nil(t, h.setPin(&wire.PinRequest{ClientId: 1, StartTs: ts, GracePeriodMs: 60_000}).response.Error)
		h.run(20 * time.Second)
		h.changeLeader()
		h.run(45 * time.Second)
		require.Equal(t, ts, h.getWatermarks().SafePoint)
	}
	h.run(10 * time.Second)
	require.Greater(t, h.getWatermarks().SafePoint, ts)
}

func TestReplicatedPinsAreBoundedAndReleased(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	ts := h.getTimestamp()
	setPin := func(clientID uint64, isReleased bool) *wire.Error {
		return h.setPin(&wire.PinRequest{ClientId: clientID, StartTs: ts, GracePeriodMs: 60_000, Release: isReleased}).response.Error
	}
	for clientID := range uint64(maxReplicatedPinCount) {
		require.Nil(t, setPin(clientID, false))
	}
	require.Equal(t, wire.ErrorCode_OVERLOADED, setPin(maxReplicatedPinCount, false).GetCode())
	require.Nil(t, setPin(0, false), "a renewal needs no room")
	h.run(20 * time.Second)
	require.Equal(t, ts, h.getWatermarks().SafePoint)
	for clientID := range uint64(maxReplicatedPinCount) {
		require.Nil(t, setPin(clientID, true))
	}
	h.run(time.Second)
	require.Greater(t, h.getWatermarks().SafePoint, ts)
}

func TestAcknowledgedReplicatedPinSurvivesAnImmediateLeaderChange(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	ts := h.getTimestamp()
	require.Nil(t, h.setPin(&wire.PinRequest{ClientId: 1, StartTs: ts, GracePeriodMs: 60_000}).response.Error)
	h.changeLeader()
	h.run(45 * time.Second)
	require.Equal(t, ts, h.getWatermarks().SafePoint)
}

func TestUncommittedReplicatedPinFailsAtALeaderChange(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	ts := h.getTimestamp()
	h.hasNoQuorum = true
	pending := h.setPin(&wire.PinRequest{ClientId: 1, StartTs: ts, GracePeriodMs: 60_000})
	require.Nil(t, pending.response)
	h.changeLeader()
	require.Equal(t, wire.ErrorCode_NOT_LEADER, pending.response.Error.GetCode())
}
