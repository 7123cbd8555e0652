package multiraft

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds that TestRandomFaults runs")

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSameSeedSendsSameMessages(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 1), runRandomFaults(t, 1))
}

// runRandomFaults returns a hash of all messages. In each round, any node may crash and one may
// lose state. After each round the cluster must converge with every applied value.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	c := startCluster(t, seed, smallTiming, 5, threeNodes, []uint32{3, 4, 5}, []uint32{2, 1, 3, 4, 5})
	for range 3 {
		target := c.drawNode()
		loseState := c.copyDisk(target.id)
		if c.Rand().IntN(2) == 0 {
			loseState = func() { c.wipe(target.id) }
		}
		c.lossRate = c.Rand().Float64() / 20
		lossStep := c.Rand().IntN(20)
		for step := range 15 {
			if step == lossStep {
				loseState()
				c.start(target.id)
			}
			c.injectFault()
			c.runLoad(c.drawDelay(1500 * time.Millisecond))
		}
		c.lossRate = 0
		for _, node := range c.nodes {
			if node.isIsolated = false; node.process == nil {
				c.start(node.id)
			}
		}
		c.Advance(time.Second)
		c.waitUntilConverged()
	}
	return c.trace.Sum64()
}

func (c *testCluster) drawNode() *testNode { return c.nodes[c.Rand().IntN(len(c.nodes))] }

func (c *testCluster) injectFault() {
	node := c.drawNode()
	switch choice := c.Rand().IntN(10); {
	case choice < 3 && node.process != nil:
		c.crashOrKillProcess(node.id)
		c.forEachHost(func(host *Host) { host.HandleDisconnect(fmt.Sprint(node.id)) })
	case choice == 3:
		node.isIsolated = true
	case choice == 4:
		var nodeIDs []uint32
		for _, index := range c.Rand().Perm(len(c.nodes))[:3] {
			nodeIDs = append(nodeIDs, c.nodes[index].id)
		}
		c.setPlacement(keyspace.GroupID(c.Rand().IntN(2)), nodeIDs...)
	default:
		for _, other := range c.nodes {
			if c.Rand().IntN(4) == 0 {
				continue
			}
			if other.isIsolated = false; other.process == nil {
				c.start(other.id)
			}
		}
	}
}

// runLoad sends reads and writes to every replica that believes that it leads.
func (c *testCluster) runLoad(duration time.Duration) {
	for end := c.Now() + duration; c.Now() < end; c.Advance(c.drawDelay(10 * time.Millisecond)) {
		group := keyspace.GroupID(c.Rand().IntN(len(c.histories)))
		for _, node := range c.nodes {
			if r := c.getReplica(node.id, group); r != nil && r.isServing() {
				c.call(node.id, c.makeWrite(group, 0))
				c.call(node.id, &wire.Request{Group: group})
			}
		}
	}
}
