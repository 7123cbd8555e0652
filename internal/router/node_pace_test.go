package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// newFleet returns the router of a node in a cluster of nodeCount nodes and groupCount groups, which are all on a, b and c.
func newFleet(nodeCount, groupCount int) *fakeCluster {
	c := newCluster()
	for id := len(c.clusterMap.Nodes) + 1; id <= nodeCount; id++ {
		address := fmt.Sprint("node-", id)
		c.clusterMap.Nodes, c.nodes[address] = append(c.clusterMap.Nodes, &wire.Node{Id: uint32(id), Address: address}), &fakeNode{}
	}
	for len(c.clusterMap.Groups) < groupCount {
		c.clusterMap.Groups = append(c.clusterMap.Groups, c.clusterMap.Groups[0])
	}
	c.router = router.New(router.Config{Loop: c, Sender: c, UsesRelays: true})
	c.router.SetClusterMap(c.clusterMap)
	return c
}

func TestNodeDoesNotSuspectTheLeadersOfAnOverloadedCluster(t *testing.T) {
	c := newFleet(4, 2)
	c.delay = func() time.Duration { return 150 * time.Millisecond }
	c.startReads(16)
	c.Advance(2 * time.Second)
	c.sent = nil
	for range 10 {
		reads := c.startReads(1)
		c.Advance(time.Second)
		requireSuccess(t, reads...)
	}
	require.Zero(t, c.countSent(isPing), "pings beside 10 reads with a round trip of 300 ms")
}

func TestNodesOfAFleetShareABudgetOfPings(t *testing.T) {
	const nodeCount, groupCount, measuredSeconds = 400, 32, 4
	c := newFleet(nodeCount, groupCount)
	c.elect("")
	var reads []*result
	for group := range uint32(groupCount) {
		request := newRead()
		request.Group = group
		reads = append(reads, c.call(request, longTimeout))
	}
	c.Advance(time.Second)
	c.sent = nil
	c.Advance(measuredSeconds * time.Second)
	require.Less(t, c.countSent(isPing)/measuredSeconds, 2*groupCount, "pings per second for %d groups without a leader", groupCount)

	c.elect("b")
	c.Advance(2 * time.Second)
	requireSuccess(t, reads...)
}

func TestSlowOracleGetsOneRequest(t *testing.T) {
	c := newOverloadedCluster()
	hasTimestamp := false
	c.router.GetTimestamp(0, longTimeout, func(_ uint64, failure *wire.Error) { hasTimestamp = failure == nil })
	c.Advance(5 * time.Second)
	require.True(t, hasTimestamp)
	require.Equal(t, 1, c.countSent(isTimestampRequest), "requests to the oracle at a round trip of 1.5 s")
}
