package router_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestCallGoesDirectlyToTheMapsLeader(t *testing.T) {
	c := newCluster()
	read := c.call(newRead(), time.Second)
	c.Advance(2 * oneWayDelay)
	requireSuccess(t, read)
	require.EqualValues(t, 7, router.IDPrefixOf(read.response))
	c.Advance(time.Minute)
	require.Len(t, c.sent, 1)
}

type timerCountingLoop struct {
	eventloop.Loop
	timerCount int
}

func (l *timerCountingLoop) After(delay time.Duration, callback func()) {
	l.timerCount++
	l.Loop.After(delay, callback)
}

func TestOneTimerServesAllCallsAndStopsWhenIdle(t *testing.T) {
	c := newCluster()
	loop := &timerCountingLoop{Loop: c}
	c.router = router.New(router.Config{Loop: loop, Sender: c})
	c.router.SetClusterMap(c.clusterMap)
	reads := c.startReads(1000)
	c.Advance(time.Minute)
	requireSuccess(t, reads...)
	require.Equal(t, 1, loop.timerCount)
}

func TestRedirectIsFollowedAndCached(t *testing.T) {
	c := newCluster()
	c.elect("c")
	first := c.call(newRead(), time.Second)
	c.Advance(6 * oneWayDelay)
	c.router.SetClusterMap(newClusterMap(2, 1, 2, 3)) // Its unchanged leader must not replace the redirect.
	second := c.call(newRead(), time.Second)
	c.Advance(2 * oneWayDelay)
	requireSuccess(t, first, second)
	require.Equal(t, []string{"a", "c", "c"}, c.listDestinations(isRead))
}

func TestFailoverSendsEachCallOnceMore(t *testing.T) {
	for name, failure := range map[string]fakeNode{"crash": {isDown: true}, "pause": {isUnresponsive: true}, "deposition": {}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster()
			*c.nodes["a"] = failure
			reads := c.startReads(5000)
			c.Advance(2 * time.Second)
			require.Less(t, c.countSent(isPing), 200)
			require.LessOrEqual(t, c.countSent(isMapRequest), 4)

			c.nodes["b"].leader, c.nodes["c"].leader = "b", "b"
			c.Advance(150 * time.Millisecond)
			requireSuccess(t, reads...)
			require.Equal(t, 2*len(reads), c.countSent(isRead))
		})
	}
}

func TestStaleRedirectsNeitherSpinNorHideTheLeader(t *testing.T) {
	c := newCluster()
	c.nodes["a"].leader, c.nodes["b"].leader = "b", "a"
	read := c.call(newRead(), longTimeout)
	c.Advance(time.Second)
	require.Less(t, len(c.sent), 120)

	c.nodes["c"].leader = "c"
	c.Advance(350 * time.Millisecond)
	requireSuccess(t, read)
}

func TestNodeThatAnswersOnlyPingsDoesNotCauseABusyLoop(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) { call.Fail(&wire.Error{Code: wire.ErrorCode_NOT_LEADER}) }
	c.call(newRead(), longTimeout)
	c.Advance(time.Second)
	require.Less(t, c.countSent(isRead), 100)
}

func TestMovedGroupIsFoundThroughTheMap(t *testing.T) {
	c := newClusterWithoutMap(1, "d")
	c.router.SetClusterMap(c.clusterMap)
	c.nodes["a"].isDown, c.nodes["b"].isDown, c.nodes["c"].isDown = true, true, true
	c.elect("d")
	c.clusterMap = newClusterMap(2, 4)
	read := c.call(newRead(), longTimeout)
	c.Advance(3 * time.Second)
	requireSuccess(t, read)
	require.EqualValues(t, 2, c.router.ClusterMap().Version)
}

func TestMapRefreshAsksEveryNodeBeforeRepeatingOne(t *testing.T) {
	for seed := range uint64(100) {
		c := newClusterWithoutMap(seed, "a", "b", "c")
		c.router.SetClusterMap(c.clusterMap)
		c.nodes["a"].isDown, c.nodes["b"].isDown, c.nodes["c"].isDown = true, true, true
		c.elect("d")
		c.clusterMap = newClusterMap(2, 4)
		read := c.call(newRead(), longTimeout)
		c.Advance(10 * time.Second)
		requireSuccess(t, read)
		require.LessOrEqual(t, c.countSent(isMapRequest), 2*len(c.nodes), "every second request goes to a seed")
	}
}

// A redirect to an unlisted node may be the last notice before all listed nodes and seeds are gone.
func TestLeaderOutsideTheMapIsAskedForTheMap(t *testing.T) {
	c := newClusterWithoutMap(1, "a")
	oldMap := newClusterMap(1, 1, 2)
	oldMap.Nodes = oldMap.Nodes[:2]
	c.router.SetClusterMap(oldMap)
	c.clusterMap = newClusterMap(2, 3, 4)
	c.elect("c")
	redirected := c.call(newRead(), longTimeout)
	c.Advance(time.Minute)
	requireSuccess(t, redirected)

	c.nodes["a"].isDown, c.nodes["b"].isDown, c.nodes["c"].isDown = true, true, true
	c.elect("d")
	read := c.call(newRead(), longTimeout)
	c.Advance(3 * time.Second)
	requireSuccess(t, read)
}

func TestOlderForeignAndEmptyMapsAreIgnored(t *testing.T) {
	c := newCluster()
	current, foreign := newClusterMap(5, 1), newClusterMap(9, 2)
	foreign.ClusterId = "other"
	for _, clusterMap := range []*wire.ClusterMap{current, newClusterMap(4, 2), foreign, {ClusterId: "test", Version: 6}, nil} {
		c.router.SetClusterMap(clusterMap)
	}
	require.Same(t, current, c.router.ClusterMap())
}

func TestCallBeforeTheFirstMapUsesTheSeeds(t *testing.T) {
	c := newClusterWithoutMap(1, "d", "c")
	c.nodes["d"].isDown = true
	read := c.call(newRead(), time.Second)
	c.Advance(200 * time.Millisecond)
	requireSuccess(t, read)
}

func TestLateMapIsAcceptedWhileOtherSeedsAreAsked(t *testing.T) {
	c := newClusterWithoutMap(1, "a", "b", "c", "d")
	c.delay = func() time.Duration { return 1250 * time.Millisecond }
	var received *wire.ClusterMap
	c.router.WaitForClusterMap(longTimeout, func(clusterMap *wire.ClusterMap, _ *wire.Error) { received = clusterMap })
	c.Advance(2600 * time.Millisecond)
	require.Same(t, c.clusterMap, received)
	require.Equal(t, []string{"a", "b", "c", "d"}, c.listDestinations(isMapRequest)[:4])
	require.LessOrEqual(t, c.countSent(isMapRequest), 2*len(c.nodes))
}

func TestWaitForClusterMap(t *testing.T) {
	c := newClusterWithoutMap(1, "d", "c")
	c.nodes["d"].isDown, c.nodes["c"].isDown = true, true
	var failure *wire.Error
	var received *wire.ClusterMap
	c.router.WaitForClusterMap(time.Second, func(_ *wire.ClusterMap, err *wire.Error) { failure = err })
	c.router.WaitForClusterMap(longTimeout, func(clusterMap *wire.ClusterMap, _ *wire.Error) { received = clusterMap })
	c.Advance(2 * time.Second)
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, failure.GetCode())
	require.Regexp(t, "nodes d,c .* within 1s: node .: connection refused", failure.Message)
	require.Nil(t, received)

	c.nodes["c"].isDown = false
	c.Advance(150 * time.Millisecond)
	require.Same(t, c.clusterMap, received)
}

func TestBlockedRestartsTheTimeoutUntilCancel(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) {
		c.After(rpc.MaxWait, func() { call.Fail(&wire.Error{Code: wire.ErrorCode_BLOCKED}) })
	}
	read := c.call(newRead(), time.Second)
	c.Advance(5 * time.Second)
	require.Nil(t, read.response)
	require.Equal(t, 10, c.countSent(isRead))
	require.False(t, c.router.IsUnreachable(1))

	c.router.Cancel(read.request)
	require.Nil(t, read.response, "done must run in a later callback")
	c.Advance(5 * time.Second)
	requireCode(t, wire.ErrorCode_UNAVAILABLE, read)
	require.Equal(t, 10, c.countSent(isRead))

	c.serveRead = nil
	next := c.call(newRead(), time.Second)
	c.router.Cancel(read.request) // The slot now belongs to next.
	c.Advance(time.Second)
	requireSuccess(t, next)
}

func TestLostRequestIsResent(t *testing.T) {
	c := newCluster()
	c.serveRead = func(rpc.Call) { c.serveRead = nil }
	read := c.call(newRead(), time.Second)
	c.Advance(time.Second)
	requireSuccess(t, read)
	require.Equal(t, 2, c.countSent(isRead))
}

func TestSlowLeaderGetsNoCopies(t *testing.T) {
	t.Run("delayed connection", func(t *testing.T) {
		c := newCluster()
		c.delay = func() time.Duration { return 2 * time.Second }
		reads := c.startReads(100)
		c.Advance(10 * time.Second)
		requireSuccess(t, reads...)
		require.Equal(t, len(reads), c.countSent(isRead))
	})
	t.Run("growing backlog", func(t *testing.T) {
		c := newCluster()
		var backlog time.Duration
		c.serveRead = func(call rpc.Call) {
			backlog += 50 * time.Millisecond
			c.After(backlog, func() { call.Reply(&wire.Response{}) })
		}
		reads := c.startReads(100)
		for range 600 { // Other requests are answered at once.
			c.call(&wire.Request{Group: 1}, longTimeout)
			c.Advance(10 * time.Millisecond)
		}
		requireSuccess(t, reads...)
		require.Equal(t, len(reads), c.countSent(isRead))
	})
	t.Run("large request", func(t *testing.T) {
		c := newCluster()
		c.serveRead = func(call rpc.Call) { c.After(2*time.Second, func() { call.Reply(&wire.Response{}) }) }
		request := newRead()
		request.GetRead().Keys = [][]byte{make([]byte, 10<<20)}
		read := c.call(request, longTimeout)
		c.Advance(3 * time.Second)
		requireSuccess(t, read)
		require.Equal(t, 1, c.countSent(isRead))
	})
}

func TestUnreachableGroupFailsCallsAndRecoversByItself(t *testing.T) {
	c := newCluster()
	c.nodes["a"].isDown, c.nodes["b"].isDown, c.nodes["c"].isDown = true, true, true
	read := c.call(newRead(), 300*time.Millisecond)
	c.Advance(500 * time.Millisecond)
	requireCode(t, wire.ErrorCode_UNAVAILABLE, read)
	require.InDelta(t, 310*time.Millisecond, read.endedAt, float64(10*time.Millisecond))
	require.Regexp(t, `^no leader of shard 1 \(nodes a, b, c\) answered within 300ms: node .: connection refused$`, read.response.Error.Message)
	require.False(t, c.router.IsUnreachable(1))

	c.Advance(time.Second)
	require.True(t, c.router.IsUnreachable(1))
	require.False(t, c.router.IsUnreachable(0))

	c.nodes["a"].isDown = false
	c.Advance(time.Second)
	require.False(t, c.router.IsUnreachable(1))
}

func TestOtherErrorsReachTheCaller(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) { call.Fail(&wire.Error{Code: wire.ErrorCode_OVERLOADED}) }
	read, unknownGroup := c.call(newRead(), time.Second), c.call(&wire.Request{Group: 2}, time.Second)
	require.Nil(t, unknownGroup.response, "done must run in a later callback")
	c.Advance(time.Second)
	requireCode(t, wire.ErrorCode_OVERLOADED, read)
	requireCode(t, wire.ErrorCode_INVALID_REQUEST, unknownGroup)
	require.Len(t, c.sent, 1)
}

func TestCallNodeAndSendNeverRetry(t *testing.T) {
	c := newCluster()
	c.nodes["c"].isDown, c.nodes["d"].isUnresponsive = true, true
	results := map[string]*result{}
	for _, address := range []string{"b", "c", "d"} {
		results[address] = &result{request: newRead()}
		c.router.CallNode(address, results[address].request, 5*time.Second, c.recordResponse(results[address]))
	}
	c.router.Send(newRead())
	c.Advance(time.Second)
	requireCode(t, wire.ErrorCode_NOT_LEADER, results["b"])
	requireCode(t, wire.ErrorCode_UNAVAILABLE, results["c"])
	require.Nil(t, results["d"].response)
	c.Advance(5 * time.Second)
	requireCode(t, wire.ErrorCode_UNAVAILABLE, results["d"])
	require.Equal(t, []string{"b", "c", "d", "a"}, c.listDestinations(isRead))
	require.Zero(t, c.sent[3].request.Id)
}

// runRandomFaults checks that calls and timestamps complete correctly under message loss,
// duplication, reordering and leader changes. It returns a trace of the sent messages.
func runRandomFaults(t *testing.T, seed uint64) []string {
	c := newClusterWithoutMap(seed, "a", "b")
	random := c.Rand()
	c.delay = func() time.Duration { return time.Duration(random.Int64N(int64(20 * time.Millisecond))) }
	c.copyCount = func() int { return []int{0, 2, 1, 1, 1, 1, 1, 1, 1, 1}[random.IntN(10)] }
	var reads []*result
	timestamps := map[uint64]bool{}
	for step := range 300 {
		if step%30 == 0 {
			address := []string{"a", "b", "c"}[random.IntN(3)]
			c.elect(address)
			c.nodes[address].isDown, c.nodes[address].isUnresponsive = random.IntN(4) == 0, random.IntN(4) == 0
		}
		reads = append(reads, c.call(newRead(), time.Hour))
		issuedBefore := c.lastTimestamp
		c.router.GetTimestamp(0, time.Hour, func(ts uint64, failure *wire.Error) {
			require.Nil(t, failure)
			require.Greater(t, ts, issuedBefore)
			timestamps[ts] = true
		})
		c.Advance(10 * time.Millisecond)
	}
	for _, node := range c.nodes {
		node.isDown, node.isUnresponsive = false, false
	}
	c.Advance(2 * time.Minute)
	requireSuccess(t, reads...)
	require.Len(t, timestamps, len(reads))
	var trace []string
	for _, sent := range c.sent {
		trace = append(trace, fmt.Sprint(sent.address, sent.request.Id))
	}
	return trace
}

func TestRandomFaultsAreSurvivedDeterministically(t *testing.T) {
	for seed := range uint64(50) {
		first, second := runRandomFaults(t, seed), runRandomFaults(t, seed)
		require.True(t, slices.Equal(first, second), "seed %d", seed)
	}
}

type discardingSender struct{ rpc.Sender }

func (discardingSender) SendRequest(string, *wire.Request) {}

// BenchmarkCall measures one call and its response, with 10,000 calls pending.
func BenchmarkCall(b *testing.B) {
	r := router.New(router.Config{Loop: eventloop.NewScheduler(1), Sender: discardingSender{}})
	r.SetClusterMap(newClusterMap(1, 1, 2, 3))
	done := func(*wire.Response) {}
	requests, responses := make([]wire.Request, 10_000), []*wire.Response{{}}
	for index := 0; b.Loop(); index++ {
		request := &requests[index%len(requests)]
		responses[0].Id = request.Id
		r.HandleResponses("a", responses)
		r.Call(request, longTimeout, done)
	}
}
