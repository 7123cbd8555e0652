package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestEveryCommitCountsOnAShardWithoutBound(t *testing.T) {
	h := newHarness(t)
	h.unreachable[2] = true
	condition := WatchCondition{AfterTS: keyspace.TimestampStep}
	h.coordinator.RaiseCommitBounds(condition.Range, condition.AfterTS, func(bounds CommitBounds) { condition.CommitBounds = bounds })
	require.Equal(t, condition.AfterTS, h.expectSent("read@1", "read@3", "read@4")[0].GetRead().Ts)
	h.answer(newValues(), "read@1")
	h.answer(newFailure(wire.ErrorCode_OVERLOADED), "read@3")
	require.Nil(t, condition.ShardsWithoutBound)
	h.advance(commitBoundTimeout)
	require.ElementsMatch(t, []keyspace.GroupID{2, 3, 4}, condition.ShardsWithoutBound)
	h.expectSent("read@3")

	h.coordinator.Wait([]WatchCondition{condition}, func(int, error) {})
	var timestamps []keyspace.Timestamp
	for _, request := range h.expectSent("watch@1", "watch@2", "watch@3", "watch@4") {
		timestamps = append(timestamps, request.GetWatch().Added[0].AfterTs)
	}
	require.Equal(t, []keyspace.Timestamp{condition.AfterTS, MinAfterTS, MinAfterTS, MinAfterTS}, timestamps)
}

func TestWatchIsAddedAgainWhileItsLeaderWaitsForTheOracle(t *testing.T) {
	for _, code := range []wire.ErrorCode{wire.ErrorCode_BLOCKED, wire.ErrorCode_QUEUED} {
		h := newHarness(t)
		condition := WatchCondition{Range: KeyRange{Start: key1, End: keyspace.Successor(key1)}, AfterTS: keyspace.TimestampStep}
		h.coordinator.Wait([]WatchCondition{condition}, func(_ int, err error) { t.Errorf("Wait returned %v after %v", err, code) })
		h.answer(newFailure(code), "watch@1")
		h.advance(maxReopenDelay)
		h.answer(emptyResponse, "ping@1")
		require.Len(t, h.expectSent("watch@1", "ping@1", "watch@1")[2].GetWatch().Added, 1)
	}
}

func TestRefusedCommitBoundIsRequestedAgain(t *testing.T) {
	for name, isAccepted := range map[string]bool{"accepted": true, "refused until the timeout": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			var bounds *CommitBounds
			h.coordinator.RaiseCommitBounds(KeyRange{Start: key1, End: keyspace.Successor(key1)}, keyspace.TimestampStep, func(result CommitBounds) { bounds = &result })
			for range 3 {
				h.answer(newFailure(wire.ErrorCode_OVERLOADED), "read@1")
				require.Nil(t, bounds)
				h.advance(commitBoundTimeout / 4)
			}
			if isAccepted {
				h.answer(newValues(), "read@1")
				require.Empty(t, bounds.ShardsWithoutBound)
				return
			}
			h.advance(commitBoundTimeout/4 - 1)
			h.answer(newFailure(wire.ErrorCode_OVERLOADED), "read@1")
			h.advance(1)
			require.Equal(t, []keyspace.GroupID{1}, bounds.ShardsWithoutBound)
			h.advance(commitBoundTimeout)
			h.expectNoPending("read@1")
		})
	}
}
