package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/watch"
	"github.com/primakv/primakv/internal/wire"
)

func TestPreloadsOfAllLeadersShareTheSlotsOfTheNode(t *testing.T) {
	first, second := newColdHarness(t), newColdHarness(t)
	budgets := NewBudgets(maxPreloadSize)
	first.leader.config.Budgets, second.leader.config.Budgets = budgets, budgets
	first.sendRead("a")
	second.sendRead("a")
	first.sendRead("b")
	second.loop.Advance(0)
	require.Empty(t, second.output, "the first leader has the only slot")
	first.loop.Advance(0)
	require.Equal(t, []string{"a: 1"}, first.output, "the second leader has the next turn")
	second.leader.StopLeading()
	second.loop.Advance(0)
	require.Equal(t, []string{"a: error NOT_LEADER"}, second.output)
	first.loop.Advance(0)
	require.Equal(t, []string{"a: 1", "b: 2"}, first.output)
	require.Equal(t, 1, budgets.preloadSlots.freeCount)
}

func TestWatchesOfAllLeadersShareTheBudgetOfTheNode(t *testing.T) {
	const watchOverhead = 512 // The charge of a watch, in bytes, without its bounds.
	const watchCount = 2 * testMemoryLimit / watchOverhead * 2 / 3
	budgets := NewBudgets(testMemoryLimit)
	addWatches := func() *watchClient {
		c, request := &watchClient{harness: newHarnessWithBudgets(t, budgets, nil)}, new(wire.WatchRequest)
		for id := range uint64(watchCount) {
			request.Added = append(request.Added, &wire.Watch{Id: id, Kind: wire.WatchKind_WATCH_ENTRY, Range: &wire.KeyRange{Start: []byte("a"), End: []byte("b")}})
		}
		c.poll(request)
		return c
	}
	first, second := addWatches(), addWatches()
	require.Empty(t, first.refusedIDs)
	require.InEpsilon(t, watchCount/2, len(second.refusedIDs), 0.1)
	first.loop.Advance(rpc.WatchPollTimeout) // Answers the poll.
	first.leader.StopLeading()
	second.loop.Advance(rpc.WatchPollTimeout + watch.OfferTimeout)
	require.Zero(t, budgets.watches.Usage())
}

func TestMeasuredLockMemoryOffsetsTheShortageOfItsReplica(t *testing.T) {
	budgets := NewBudgets(testMemoryLimit)
	h := newHarnessWithBudgets(t, nil, budgets)
	var valueBytes int64
	for startTS := uint64(10); !budgets.IsShortOfMemory(0); startTS++ {
		require.Contains(t, h.sendPut(startTS, 1<<20)[0], "prepared")
		valueBytes += 1 << 20
	}
	require.InEpsilon(t, valueBytes, h.follower.MeasureLockMemory(), 0.01)
	require.False(t, budgets.IsShortOfMemory(h.follower.MeasureLockMemory()))
}
