package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func startClusterAtVersion5(t *testing.T, nodeCount int) *testCluster {
	c := startCluster(t, nodeCount)
	c.isAtVersion5 = true
	c.Advance(5 * time.Second)
	return c
}

func TestNodeJudgesItselfAtVersion5(t *testing.T) {
	for cause, inject := range map[wire.DelayCause]func(*testNode){
		wire.DelayCause_DELAY_CPU:     func(n *testNode) { n.loopDelay = 80 * time.Millisecond },
		wire.DelayCause_DELAY_DISK:    func(n *testNode) { n.syncDelay = 80 * time.Millisecond },
		wire.DelayCause_DELAY_NETWORK: func(n *testNode) { n.sendDelay = 80 * time.Millisecond },
	} {
		t.Run(GetCauseName(cause), func(t *testing.T) {
			c := startClusterAtVersion5(t, 4)
			c.requireConditions(normal, normal, normal, normal)
			inject(c.nodes[1])
			c.Advance(1500 * time.Millisecond)
			c.requireConditions(normal, slow, normal, normal)
			require.Equal(t, cause, c.nodes[1].GetHealth().Cause)

			for _, node := range c.nodes {
				inject(node)
			}
			c.Advance(time.Minute)
			c.requireConditions(normal, normal, normal, normal)
		})
	}
}

func TestProbesHaveThePeakDelaysUntilTheFinalization(t *testing.T) {
	c := startClusterAtVersion5(t, 3)
	getPeaks := func() []int64 { return c.nodes[0].findPeer(2).latestProbe.PeakDelaysNs }
	const roundTrip, stall = int64(2 * time.Millisecond), int64(15 * time.Millisecond)
	c.nodes[1].syncDelay = time.Duration(stall)
	c.Advance(time.Second)
	c.nodes[1].syncDelay = time.Millisecond
	c.Advance(5 * time.Second)
	require.Equal(t, []int64{roundTrip, stall, roundTrip}, getPeaks())
	c.Advance(20 * time.Second)
	require.Equal(t, []int64{roundTrip, roundTrip, roundTrip}, getPeaks())
	require.Nil(t, c.nodes[1].GetReport())

	c.isAtVersion5 = false
	c.Advance(time.Second)
	require.Empty(t, getPeaks())
	require.NotNil(t, c.nodes[1].GetReport())
}

// Such a node reports no slowness, which must not make it a better leader than an equally slow one.
func TestUnfitPeerOfVersion5IsNoBetterLeader(t *testing.T) {
	c := startClusterAtVersion5(t, 3)
	local, sendProbe := c.nodes[0], c.nodes[1].config.SendProbe
	c.nodes[1].config.SendProbe = func(nodeID uint32, probe *wire.HealthProbe) {
		probe.Slowness, probe.Condition = 0, slow
		sendProbe(nodeID, probe)
	}
	local.syncDelay = 80 * time.Millisecond
	c.Advance(2 * time.Second)
	require.Equal(t, []wire.HealthCondition{slow, slow, normal}, c.listConditions(0))
	require.False(t, local.IsBetterLeader(2, 1))
	require.True(t, local.IsBetterLeader(3, 1))
}
