package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

type timestampResult struct {
	ts      keyspace.Timestamp
	failure *wire.Error
}

func (c *fakeCluster) getTimestamp(above keyspace.Timestamp, timeout time.Duration) *timestampResult {
	recorded := &timestampResult{}
	c.router.GetTimestamp(above, timeout, func(ts keyspace.Timestamp, failure *wire.Error) { *recorded = timestampResult{ts, failure} })
	return recorded
}

func TestCallersOfOneBatchShareARequestWithoutWaiting(t *testing.T) {
	c := newCluster()
	first, second := c.getTimestamp(0, time.Second), c.getTimestamp(1024, time.Second)
	c.Advance(2 * oneWayDelay)
	require.Equal(t, timestampResult{ts: 1024 + keyspace.TimestampStep}, *first)
	require.Equal(t, timestampResult{ts: 1024 + 2*keyspace.TimestampStep}, *second)
	require.Equal(t, []string{"a"}, c.listDestinations(isTimestampRequest))
}

func TestCallerNeverJoinsAnEarlierRequest(t *testing.T) {
	c := newCluster()
	c.getTimestamp(0, time.Second)
	c.Advance(oneWayDelay) // The oracle has answered, and the response is in transit.
	c.lastTimestamp += 100 * keyspace.TimestampStep
	issuedElsewhere := c.lastTimestamp
	later := c.getTimestamp(0, time.Second)
	c.Advance(time.Second)
	require.Greater(t, later.ts, issuedElsewhere)
}

func TestTimestampRequestsInFlightAreLimited(t *testing.T) {
	c := newCluster()
	c.delay = func() time.Duration { return 20 * time.Millisecond }
	var results []*timestampResult
	for range 30 {
		results = append(results, c.getTimestamp(0, time.Second))
		c.Advance(time.Millisecond)
	}
	require.Equal(t, 2, c.countSent(isTimestampRequest))
	c.Advance(time.Second)
	require.Equal(t, 3, c.countSent(isTimestampRequest))
	for index, recorded := range results {
		require.Equal(t, timestampResult{ts: uint64(index+1) * keyspace.TimestampStep}, *recorded)
	}
}

func TestEachTimestampCallerHasItsOwnTimeout(t *testing.T) {
	c := newCluster()
	c.elect("")
	var short, long []*timestampResult
	for range 3 { // The third pair stays queued.
		short, long = append(short, c.getTimestamp(0, 100*time.Millisecond)), append(long, c.getTimestamp(0, longTimeout))
		c.Advance(time.Millisecond)
	}
	c.Advance(150 * time.Millisecond)
	for _, recorded := range short {
		require.Equal(t, wire.ErrorCode_UNAVAILABLE, recorded.failure.GetCode())
		require.Contains(t, recorded.failure.Message, "the metadata group")
	}
	c.elect("b")
	c.Advance(time.Second)
	for index := range long {
		require.NotZero(t, long[index].ts)
		require.Zero(t, short[index].ts)
	}
}
