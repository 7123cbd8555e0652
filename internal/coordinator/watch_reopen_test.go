package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A leader closes a session at a gap in its sequence. Until then, it counts the watches of both sessions.
func TestReopenedWatchSessionClosesItsPredecessorFirst(t *testing.T) {
	h := newHarness(t)
	condition := WatchCondition{Range: KeyRange{Start: key1, End: keyspace.Successor(key1)}, AfterTS: keyspace.TimestampStep}
	h.coordinator.Wait([]WatchCondition{condition}, func(_ int, err error) { t.Errorf("Wait returned %v", err) })
	first := h.expectSent("watch@1")[0].GetWatch()
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "watch@1")
	h.advance(maxReopenDelay)
	h.answer(emptyResponse, "ping@1")

	sent := h.expectSent("ping@1", "watch@1", "watch@1")
	closing, reopened := sent[1].GetWatch(), sent[2].GetWatch()
	require.Equal(t, first.SessionId, closing.SessionId)
	require.Greater(t, closing.Sequence, first.Sequence+1)
	require.NotEqual(t, first.SessionId, reopened.SessionId)
	require.Len(t, reopened.Added, 1)

	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "watch@1") // The answer to a gap reopens nothing.
	h.advance(maxReopenDelay)
	h.expectSent()
}
