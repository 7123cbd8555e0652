package shard

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// startLateDueWatch adds a watch for an entry that is due at 1 s of the caller's clock, with a poll that was sent at 0.
func startLateDueWatch(t *testing.T) *confirmingClient {
	c := &confirmingClient{harness: newHarness(t)}
	prefix := []byte(localTag + "k")
	c.leader.store.Put(binary.BigEndian.AppendUint64(prefix, uint64(time.Second)), []byte("job"), 1)
	keyRange := &wire.KeyRange{Start: prefix, End: keyspace.PrefixEnd(prefix)}
	c.poll(&wire.WatchRequest{Added: []*wire.Watch{{Id: 1, Kind: wire.WatchKind_WATCH_DUE_ENTRY, Range: keyRange}}})
	c.advanceTime(100 * time.Millisecond)
	return c
}

func TestDueWatchIsConfirmedByTheClockOfTheLatestPoll(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 400 * time.Millisecond} {
		c := startLateDueWatch(t)
		c.advanceTime(900*time.Millisecond - delay)
		c.poll(&wire.WatchRequest{Clock: int64(time.Second), IdsToConfirm: []uint64{1}})
		c.replicate()
		c.advanceTime(5 * time.Millisecond)
		require.Equal(t, []uint64{1}, c.firedIDs, "the first poll took %v", delay)
		require.Empty(t, c.confirmedIDs, "the first poll took %v", delay)
	}
}

func TestDueWatchFiresOnTimeAfterAPollHasCorrectedItsClock(t *testing.T) {
	c := startLateDueWatch(t)
	c.poll(&wire.WatchRequest{Clock: int64(500 * time.Millisecond)})
	c.advanceTime(499 * time.Millisecond)
	require.Empty(t, c.firedIDs)
	c.advanceTime(time.Millisecond)
	require.Equal(t, []uint64{1}, c.firedIDs)
}

func TestChangeWatchIsNotConfirmedByALeaderWithoutAQuorum(t *testing.T) {
	c := &confirmingClient{harness: newHarness(t)}
	c.isPaused = true
	c.addAndConfirm(&wire.Watch{Id: 1, AfterTs: 10}, "k")
	c.advanceTime(time.Minute)
	require.Empty(t, c.confirmedIDs)
	c.isPaused = false
	c.advanceTime(10 * time.Millisecond)
	require.Equal(t, []uint64{1}, c.confirmedIDs)
}

func TestDueWatchFiresIfItsClockPassesTheHighestTime(t *testing.T) {
	c := &confirmingClient{harness: newHarness(t)}
	prefix := []byte(localTag + "k")
	c.leader.store.Put(binary.BigEndian.AppendUint64(prefix, uint64(time.Second)), []byte("job"), 1)
	keyRange := &wire.KeyRange{Start: prefix, End: keyspace.PrefixEnd(prefix)}
	c.poll(&wire.WatchRequest{Clock: 2, Added: []*wire.Watch{{Id: 1, Kind: wire.WatchKind_WATCH_DUE_ENTRY, Range: keyRange, ClockOrigin: math.MaxInt64 - 1}}})
	c.advanceTime(time.Millisecond)
	require.Equal(t, []uint64{1}, c.firedIDs)
}
