package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A node whose map lacks the sender answers no probe, so the requests themselves need the commit.
func TestEachHealthProbeCarriesTheMetadataCommit(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes, []uint32{2, 3, 1}, []uint32{3, 1, 2})
	c.Advance(time.Second)
	commit, requestCount := c.getReplica(1, 0).store.Commit, 0
	for _, node := range c.nodes {
		config := &node.process.host.config
		config.Sender = probeObserver{config.Sender, func(message *wire.RaftMessage) {
			require.Equal(t, commit, message.Commit)
			if !message.Probe.IsResponse {
				requestCount++
			}
		}}
	}
	c.Advance(time.Second)
	const linkCount, tickCount = 6, 10
	require.InDelta(t, linkCount*tickCount, requestCount, linkCount)
}

// The running voter campaigns during the hold of the restarted one, so both campaigns continue at its end.
func TestEndOfThePreVoteHoldSplitsNoVote(t *testing.T) {
	for seed := range uint64(40) {
		c := startCluster(t, seed, Timing{}, 3, threeNodes)
		c.commitsTimeout = 10 * time.Second
		c.crash(3)
		c.waitUntilDemoted()
		c.writeAndWaitForHeartbeats()
		term := c.getReplica(2, 0).store.Term
		c.killProcess(1)
		c.Advance(c.drawDelay(2 * time.Second))
		c.start(1)
		c.waitUntil(3*time.Second, func() bool { return c.findLeader(0) != 0 })
		require.Equal(t, term+1, c.getReplica(2, 0).store.Term, "seed %d", seed)
	}
}

type probeObserver struct {
	rpc.Sender
	observe func(*wire.RaftMessage)
}

func (o probeObserver) SendRaft(address string, message *wire.RaftMessage) {
	if message.Probe != nil {
		o.observe(message)
	}
	o.Sender.SendRaft(address, message)
}
