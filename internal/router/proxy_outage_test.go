package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// cutProxiesOffFromShard1 makes each proxy hold the calls for shard 1, and report it as unreachable.
func (c *proxyCluster) cutProxiesOffFromShard1() {
	c.serveProxied = func(call rpc.Call) {
		response := &wire.Response{ProxyEpoch: 1, UnreachableGroups: []keyspace.GroupID{1}}
		if call.Request.Group == 1 {
			response.Error = &wire.Error{Code: wire.ErrorCode_QUEUED}
		}
		call.Reply(response)
	}
}

// See journal/bug-delegate-cannot-reach-a-shard.md.
func TestCallsBypassAProxyThatCannotReachTheirShard(t *testing.T) {
	c := newProxyCluster(1)
	c.cutProxiesOffFromShard1()
	proxy := c.router.GetProxy()
	commit := c.call(&wire.Request{Group: 1, Body: &wire.Request_ProxyCommit{ProxyCommit: &wire.ProxyCommitRequest{StartTs: 1}}}, longTimeout)
	pendingRead := c.call(newRead(), longTimeout)
	c.Advance(3 * oneWayDelay)
	require.True(t, c.router.IsUnreachable(1), "no leader has answered directly yet")
	c.Advance(10 * oneWayDelay)
	requireSuccess(t, pendingRead)
	require.Nil(t, commit.response, "only the proxy can report its abort")
	require.True(t, c.router.BypassesProxy(1))
	require.False(t, c.router.IsUnreachable(1))

	c.router.Send(&wire.Request{Group: 1, Body: &wire.Request_Heartbeat{Heartbeat: new(wire.HeartbeatRequest)}})
	c.readAtRate(t, 100, 100*time.Millisecond)
	require.Equal(t, map[string]int{proxy: 2}, c.proxiedCount)
	for startTS := range keyspace.Timestamp(3) { // Only one of them ends the proxied commit.
		c.call(&wire.Request{Group: 1, Body: &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: startTS + 1}}}, time.Second)
	}
	require.Equal(t, map[string]int{proxy: 3}, c.proxiedCount)

	c.nodes["a"].isUnresponsive = true
	c.startReads(1)
	c.Advance(2 * time.Second)
	require.True(t, c.router.IsUnreachable(1), "the router's own search fails")
}

func TestCallsReturnToAProxyThatReachesTheirShardAgain(t *testing.T) {
	c := newProxyCluster(1)
	serveHealthily := c.serveProxied
	c.cutProxiesOffFromShard1()
	c.readAtRate(t, 1, 5*time.Second)
	c.serveProxied, c.sent = serveHealthily, nil
	c.Advance(time.Second)
	c.readAtRate(t, 1, 5*time.Second)
	require.Zero(t, c.countSent(isRead))
}

// See journal/bug-shard-outage-blames-the-oracle.md.
func TestTimestampRequestGoesDirectlyIfNoShardHasALeader(t *testing.T) {
	c := newProxyCluster(1)
	require.NotEmpty(t, c.router.GetProxy())
	clear(c.leaders)
	var result keyspace.Timestamp
	c.router.GetTimestamp(0, 5*time.Second, func(ts keyspace.Timestamp, failure *wire.Error) {
		require.Nil(t, failure)
		result = ts
	})
	c.Advance(100 * time.Millisecond)
	require.NotZero(t, result)
	require.Equal(t, []string{"a"}, c.listDestinations(isTimestampRequest))
}

// A paused proxy may forward its copy of a scan after the transaction has ended.
func TestCallThatLeavesItsProxyCountsAsResent(t *testing.T) {
	for name, fail := range map[string]func(c *proxyCluster, proxy string){
		"paused proxy":            func(c *proxyCluster, proxy string) { c.nodes[proxy].isUnresponsive = true },
		"new leader of its shard": func(c *proxyCluster, _ string) { c.leaders = []string{"", "d", "d", "d"} },
		"no leader":               func(c *proxyCluster, _ string) { clear(c.leaders) },
		"unreachable shard":       func(c *proxyCluster, _ string) { c.cutProxiesOffFromShard1() },
	} {
		c, isResent := newProxyCluster(1), false
		fail(c, c.router.GetProxy())
		read := c.call(newRead(), longTimeout)
		c.router.NotifyOnResend(read.request, func() { isResent = true })
		c.Advance(5 * time.Second)
		requireSuccess(t, read)
		require.True(t, isResent, name)
	}
}
