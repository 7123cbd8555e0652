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
	require.Equal(t, []string{"b", "c"}, c.listDestinations(isTermRequest))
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

func TestTimestampNeedsAMajorityInTheTermOfTheOracle(t *testing.T) {
	for name, test := range map[string]struct {
		prepare     func(*fakeCluster)
		isConfirmed bool
	}{
		"one unresponsive follower":  {func(c *fakeCluster) { c.nodes["b"].isUnresponsive = true }, true},
		"single voter":               {func(c *fakeCluster) { c.voters, c.nodes["b"].term, c.nodes["c"].term = []uint64{1}, 1, 1 }, true},
		"two unresponsive followers": {func(c *fakeCluster) { c.nodes["b"].isUnresponsive, c.nodes["c"].isUnresponsive = true, true }, false},
		"higher term":                {func(c *fakeCluster) { c.nodes["b"].term, c.nodes["c"].term = 1, 1 }, false},
		"former process of a voter": {func(c *fakeCluster) {
			c.nodes["a"].fenceIndex, c.nodes["b"].fenceIndex, c.nodes["b"].isUnresponsive = 9, 9, true
		}, false},
		"former voters":      {func(c *fakeCluster) { c.voters = []uint64{1, 4, 5} }, false},
		"leader is no voter": {func(c *fakeCluster) { c.voters = []uint64{2, 4, 5} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster()
			test.prepare(c)
			result := c.getTimestamp(0, time.Second)
			c.Advance(500 * time.Millisecond)
			// An unconfirmed timestamp is discarded, and the oracle confirms the next one itself.
			expectedCount := 2
			if test.isConfirmed {
				expectedCount = 1
			}
			require.Equal(t, timestampResult{ts: keyspace.Timestamp(expectedCount) * keyspace.TimestampStep}, *result)
			require.Equal(t, test.isConfirmed, c.sent[len(c.sent)-1].request.GetGetTerm() != nil)
		})
	}
}

func TestNearOracleConfirmsItselfOnlyForSmallBatches(t *testing.T) {
	c := newCluster()
	c.delay = func() time.Duration { return 100 * time.Microsecond }
	for range 3 {
		c.getTimestamp(0, time.Second)
		c.Advance(time.Millisecond)
	}
	require.Equal(t, 3, c.countSent(isTimestampRequest))
	require.Equal(t, 2, c.countSent(isTermRequest))

	for range 16 {
		c.getTimestamp(0, time.Second)
	}
	c.Advance(time.Millisecond)
	require.Equal(t, 4, c.countSent(isTimestampRequest))
	require.Equal(t, 4, c.countSent(isTermRequest))
}
