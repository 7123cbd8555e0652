package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestSearchesOfRemovedWatchesCountUntilTheyEnd(t *testing.T) {
	const boundSize, addedCount = 1000, 2000
	h := newColdHarness(t)
	budgets := NewBudgets(testMemoryLimit)
	h.leader.config.Budgets = budgets
	l, session := h.leader.leader, &watchSession{watches: map[uint64]*watch{}}
	for index := range addedCount { // Each replaces the previous watch, while the disk completes no read.
		start := fmt.Appendf(nil, "%s%0*d", localTag, boundSize, index)
		l.addWatch(session, &wire.Watch{Id: 1, Kind: wire.WatchKind_WATCH_CHANGE, Range: &wire.KeyRange{Start: start, End: keyspace.PrefixEnd(start)}})
	}
	require.NotEmpty(t, l.preloads.waiting)
	require.LessOrEqual(t, len(l.preloads.waiting)*2*boundSize, 2*testMemoryLimit)
	l.removeWatch(session.watches[1])
	h.loop.Advance(0)
	require.EqualValues(t, 2*testMemoryLimit, budgets.freeWatchBytes.Load())
}
