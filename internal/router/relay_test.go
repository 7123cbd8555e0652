package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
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
