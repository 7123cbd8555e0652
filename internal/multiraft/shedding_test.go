package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
)

// overloadFirstNode gives the loop of group 0 on node 1 a backlog that lasts for duration.
func (c *testCluster) overloadFirstNode(duration time.Duration) {
	c.declinesReads = true
	c.call(1, &wire.Request{Body: &wire.Request_Read{Read: new(wire.ReadRequest)}})
	c.Advance(duration)
	c.declinesReads = false
}

func TestOverloadedLeaderYieldsForAWhile(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.Advance(15 * time.Second)
	c.overloadFirstNode(2 * time.Second)
	c.Advance(5 * time.Second)
	require.EqualValues(t, 1, c.findLeader(0))

	c.overloadFirstNode(4 * time.Second)
	c.Advance(50 * time.Second)
	require.NotContains(t, []uint32{0, 1}, c.findLeader(0))
	c.Advance(15 * time.Second)
	require.EqualValues(t, 1, c.findLeader(0))
}

func TestOverloadedLeaderStaysIfAllNodesLead(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes, []uint32{2, 3, 1}, []uint32{3, 1, 2})
	c.Advance(15 * time.Second)
	c.overloadFirstNode(5 * time.Second)
	require.EqualValues(t, 1, c.findLeader(0))
}

func TestNewLeaderKeepsTheBacklogThatItInherits(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.overloadFirstNode(5 * time.Second)
	require.EqualValues(t, 1, c.findLeader(0))
}
