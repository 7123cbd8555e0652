package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestDrainingSendWindowStaysClosedWhileItsSizeGrows(t *testing.T) {
	w := sendWindow{extraSlots: 31, baseRoundTrip: time.Second}
	addChunks := func(count int) {
		for range count {
			w.addChunk(new(wire.SnapshotChunk), 0)
		}
	}
	addChunks(1)
	w.baseAge = (drainPeriod - 1) * w.getSize()
	addChunks(w.getSize())
	for len(w.inFlight) > 0 {
		require.LessOrEqual(t, w.countFreeSlots(), 0, "%d chunks are in flight", len(w.inFlight))
		w.handleAck(&wire.SnapshotAck{NextSequence: w.acknowledgedCount + 1}, time.Second)
	}
	require.Greater(t, w.getSize(), 32)
	require.Positive(t, w.countFreeSlots())
}
