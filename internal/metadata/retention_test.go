package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestSafePointTrailsOracleByOneWindow(t *testing.T) {
	for _, window := range []time.Duration{10 * time.Second, 10 * time.Millisecond} {
		h := startHarness(t, 3, Settings{VersionRetention: window})
		h.run(2 * window)
		ts := h.getTimestamp()
		h.run(window)
		require.LessOrEqual(t, h.getWatermarks().SafePoint, ts)
		h.run(window / 2)
		require.Greater(t, h.getWatermarks().SafePoint, ts)
		require.LessOrEqual(t, h.getWatermarks().SafePoint, h.getTimestamp())
		require.Equal(t, h.getWatermarks().SafePoint, h.sendReport(1).Watermarks.SafePoint)
	}
}

func TestPinHoldsSafePointUntilItExpiresOrIsReleased(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	first, second := h.getTimestamp(), h.getTimestamp()
	for range 5 {
		h.setPin(&wire.PinRequest{ClientId: 1, StartTs: first})
		h.setPin(&wire.PinRequest{ClientId: 2, StartTs: second})
		h.run(9 * time.Second)
	}
	require.Equal(t, first, h.getWatermarks().SafePoint)
	h.setPin(&wire.PinRequest{ClientId: 2, StartTs: second})
	h.run(3 * time.Second)
	require.Equal(t, second, h.getWatermarks().SafePoint)
	h.setPin(&wire.PinRequest{ClientId: 2, Release: true})
	h.run(time.Second)
	require.Greater(t, h.getWatermarks().SafePoint, second)
}

func TestPinSurvivesLeaderChanges(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	ts := h.getTimestamp()
	for range 5 {
		h.setPin(&wire.PinRequest{ClientId: 1, StartTs: ts})
		h.run(5 * time.Second)
		h.changeLeader()
		h.run(9 * time.Second)
		require.LessOrEqual(t, h.getWatermarks().SafePoint, ts)
	}
	h.run(3 * time.Second)
	require.Greater(t, h.getWatermarks().SafePoint, ts)
}

func TestDeposedLeaderAcknowledgesNoPin(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	require.Nil(t, h.setPin(&wire.PinRequest{ClientId: 1}).response.Error)
	h.hasNoQuorum = true
	r := h.setPin(&wire.PinRequest{ClientId: 1})
	require.Nil(t, r.response)
	h.changeLeader()
	require.Equal(t, wire.ErrorCode_NOT_LEADER, r.response.Error.GetCode())
}

func TestPinAgeIsLimitedAcrossLeaderChanges(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	ts := h.getTimestamp()
	for minute := 1; minute <= 64; minute++ {
		h.changeLeader()
		for range 12 {
			h.setPin(&wire.PinRequest{ClientId: 1, StartTs: ts})
			h.run(5 * time.Second)
		}
		if minute <= 60 {
			require.Equal(t, ts, h.getWatermarks().SafePoint)
		}
	}
	require.Greater(t, h.getWatermarks().SafePoint, ts)
}

// A client pins only its oldest transaction, and replaces one that is an hour old at its next renewal.
func TestPinOfLeakedTxnStillCoversYoungerTxn(t *testing.T) {
	const renewalInterval = 500 * time.Millisecond
	h := startHarness(t, 3, Settings{})
	h.run(10 * time.Minute)
	h.scheduler.Advance(800 * time.Millisecond)
	leakedTS := h.getTimestamp()
	var youngerTS keyspace.Timestamp
	h.scheduler.Advance(400 * time.Millisecond)
	for age := 400 * time.Millisecond; age < time.Hour; age += renewalInterval {
		if youngerTS == 0 && age > 59*time.Minute {
			youngerTS = h.getTimestamp()
		}
		h.setPin(&wire.PinRequest{ClientId: 1, StartTs: leakedTS})
		h.scheduler.Advance(renewalInterval)
	}
	require.Greater(t, h.getWatermarks().SafePoint, leakedTS)
	require.LessOrEqual(t, h.getWatermarks().SafePoint, youngerTS)
}

// A shard with a prepared record may still ask any other shard for its outcome.
func TestHorizonIsMinimumOverAllShards(t *testing.T) {
	for shard := keyspace.GroupID(1); shard <= testShardCount; shard++ {
		h := startHarness(t, 3, Settings{})
		ts := h.getTimestamp()
		h.recordFloors[shard] = ts
		h.run(30 * time.Second)
		require.Greater(t, h.getWatermarks().SafePoint, ts)
		require.Equal(t, ts, h.getWatermarks().Horizon)
		delete(h.recordFloors, shard)
		h.run(time.Second)
		require.Greater(t, h.getWatermarks().Horizon, ts)
	}
}

// A shard that has not reported to this leader may hold any prepared record above the horizon.
func TestUnreachableShardHoldsHorizon(t *testing.T) {
	h := startHarness(t, 3*testShardCount, Settings{})
	h.getTimestamp()
	h.run(30 * time.Second)
	horizon := h.getWatermarks().Horizon
	require.NotZero(t, horizon)
	for _, nodeID := range h.clusterMap.Groups[testShardCount].NodeIds {
		h.unresponsiveNodes[nodeID] = true
	}
	for range 2 {
		ts := h.getTimestamp()
		h.run(30 * time.Second)
		require.Greater(t, h.getWatermarks().SafePoint, ts)
		require.Equal(t, horizon, h.getWatermarks().Horizon)
		h.changeLeader()
	}
}

func TestOutcomesOutlastDecisionByRetentionAcrossLeaderChanges(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	ts := h.getTimestamp()
	h.recordFloors[1] = ts
	h.run(30 * time.Minute)
	delete(h.recordFloors, 1) // The transaction is decided now.
	for minute := 1; minute <= 64; minute++ {
		h.changeLeader()
		h.run(time.Minute)
		if minute <= 60 {
			require.LessOrEqual(t, h.getWatermarks().OutcomeHorizon, ts)
		}
		require.LessOrEqual(t, len(h.group.state.Retention.HorizonSamples), samplesPerDelay+2)
	}
	require.Greater(t, h.getWatermarks().OutcomeHorizon, ts)
}

func TestTimestampsRiseAcrossLeaderChanges(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	var timestamps []keyspace.Timestamp
	for range 3 {
		timestamps = append(timestamps, h.getTimestamp(), h.getTimestamp())
		h.changeLeader()
	}
	require.IsIncreasing(t, timestamps)
}
