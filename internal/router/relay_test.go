package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

type responderFunc func(*wire.Response)

func (f responderFunc) Respond(response *wire.Response) { f(response) }

// newRelayedCluster returns a cluster whose router has reached the leader of group 1 through a relay.
func newRelayedCluster(t *testing.T) *fakeCluster {
	c := newCluster()
	c.router = router.New(router.Config{Loop: c, Sender: c, UsesRelays: true})
	c.router.SetClusterMap(c.clusterMap)
	c.nodes["a"].isUnresponsive = true
	reads := c.startReads(3)
	c.Advance(300 * time.Millisecond)
	requireSuccess(t, reads...)
	return c
}

func (c *fakeCluster) relayRead() *result {
	recorded := &result{request: newRead()}
	recorded.request.Id, recorded.request.Relay = 5, true
	c.router.Relay(rpc.Call{Request: recorded.request, Responder: responderFunc(c.recordResponse(recorded))})
	c.Advance(10 * time.Millisecond)
	return recorded
}

func TestRelayIsUsedUntilLinkHeals(t *testing.T) {
	c := newRelayedCluster(t)
	c.nodes["a"].isUnresponsive = false
	for range 3 {
		reads := c.startReads(1)
		c.Advance(time.Second)
		requireSuccess(t, reads...)
	}
	c.sent = nil
	relayed := c.relayRead()
	requireSuccess(t, relayed)
	require.EqualValues(t, 5, relayed.response.Id)
	require.Equal(t, []string{"a"}, c.listDestinations(isRead))
	require.False(t, c.sent[0].request.Relay)
}

func TestRelaysFormNoChain(t *testing.T) {
	requireCode(t, wire.ErrorCode_UNAVAILABLE, newRelayedCluster(t).relayRead())
}

func TestReplacedLeaderIsSuspectedInItsOtherGroups(t *testing.T) {
	c := newCluster()
	c.nodes["a"].isUnresponsive = true
	c.elect("b")
	c.startReads(1)
	c.Advance(200 * time.Millisecond)
	otherGroupRead := c.call(&wire.Request{Body: newRead().Body}, longTimeout)
	c.Advance(2 * oneWayDelay)
	requireSuccess(t, otherGroupRead)
}

func newRelayingClient() *fakeCluster {
	c := newCluster()
	c.router = router.New(router.Config{Loop: c, Sender: c, IsClient: true, UsesRelays: true})
	c.router.SetClusterMap(c.clusterMap)
	return c
}

func isRelayed(request *wire.Request) bool { return request.Relay }

func TestClientRelaysCallsAndPollsToSilentLeader(t *testing.T) {
	c := newRelayingClient()
	c.nodes["a"].isUnresponsive = true
	reads := c.startReads(3)
	c.Advance(2 * time.Second)
	requireSuccess(t, reads...)
	poll := &result{request: newRead()}
	c.router.Poll(poll.request, time.Second, c.recordResponse(poll))
	c.Advance(10 * time.Millisecond)
	requireSuccess(t, poll)
}

func TestClientDoesNotRelayToLeaderThatResponds(t *testing.T) {
	c := newRelayingClient()
	c.serveRead = func(call rpc.Call) { c.After(3*time.Second, func() { call.Reply(new(wire.Response)) }) }
	reads := c.startReads(3)
	c.Advance(5 * time.Second)
	requireSuccess(t, reads...)
	require.Zero(t, c.countSent(isRelayed))
}

func TestClientDoesNotRelayWhileLeaderAcknowledgesData(t *testing.T) {
	c := newRelayingClient()
	c.nodes["a"].isUnresponsive = true
	c.startReads(1)
	for range 20 {
		c.Advance(200 * time.Millisecond)
		c.router.HandleResponses("a", nil)
	}
	require.Zero(t, c.countSent(isRelayed))
}

// A relay that repeated a blocked request itself would do so forever after its origin is gone.
func TestRelayReturnsEveryResponseAndRepeatsNothing(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) {
		for index, code := range []wire.ErrorCode{wire.ErrorCode_QUEUED, wire.ErrorCode_QUEUED, wire.ErrorCode_BLOCKED} {
			c.After(time.Duration(index)*rpc.MaxQueueTime, func() { call.Fail(&wire.Error{Code: code}) })
		}
	}
	var codes []wire.ErrorCode
	request := newRead()
	request.Id, request.Relay = 5, true
	c.router.Relay(rpc.Call{Request: request, Responder: responderFunc(func(response *wire.Response) {
		require.EqualValues(t, 5, response.Id)
		codes = append(codes, response.Error.GetCode())
	})})
	c.Advance(time.Minute)
	require.Equal(t, []wire.ErrorCode{wire.ErrorCode_QUEUED, wire.ErrorCode_QUEUED, wire.ErrorCode_BLOCKED}, codes)
	require.Equal(t, 1, c.countSent(isRead))
}

func TestRelayBoundsItsMemory(t *testing.T) {
	c := newCluster()
	c.serveRead = func(rpc.Call) {}
	refusedCount := 0
	for range 40 {
		request := &wire.Request{Id: 5, Group: 1, Relay: true, Body: &wire.Request_Read{Read: &wire.ReadRequest{Keys: [][]byte{make([]byte, 1<<20)}}}}
		c.router.Relay(rpc.Call{Request: request, Responder: responderFunc(func(*wire.Response) { refusedCount++ })})
	}
	require.Equal(t, 9, refusedCount)
	c.Advance(10 * time.Second)
	c.serveRead = nil
	requireSuccess(t, c.relayRead())
}
