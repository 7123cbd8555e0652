package multiraft

import (
	"flag"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

var livenessSeedCount = flag.Uint64("liveness-seeds", 100, "number of seeds that TestRunningVotersElectALeaderAfterRandomRestarts runs")

// distantSender is the rpc.Sender of a process whose links have the one-way delays of delays, by node ID. A negative delay blocks a link.
type distantSender struct {
	*testProcess
	delays *[6][6]time.Duration
}

func (s distantSender) SendRaft(address string, message *wire.RaftMessage) {
	if delay := s.delays[s.node.id][mustSucceed(strconv.Atoi(address))]; delay >= 0 {
		s.Scheduler.After(delay, func() { s.testProcess.SendRaft(address, message) })
	}
}

// The links have unequal round trips, and in half of the runs one is blocked from a random time on.
func TestRunningVotersElectALeaderAfterRandomRestarts(t *testing.T) {
	for seed := range *livenessSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			nodeIDs := [][]uint32{threeNodes, threeNodes, fiveVoters}[seed%3]
			c := startCluster(t, seed, Timing{}, uint32(len(nodeIDs)), nodeIDs)
			random, delays := c.Rand(), new([6][6]time.Duration)
			maxRoundTrip := time.Second >> random.IntN(6)
			for _, a := range nodeIDs {
				for _, b := range nodeIDs[:a] {
					delays[a][b] = maxRoundTrip/4 + c.drawDelay(maxRoundTrip/4)
					delays[b][a] = delays[a][b]
				}
			}
			if pair := random.Perm(len(nodeIDs)); seed%2 == 1 {
				c.After(c.drawDelay(30*time.Second), func() { delays[pair[0]+1][pair[1]+1], delays[pair[1]+1][pair[0]+1] = -1, -1 })
			}
			setSender := func(host *Host) { host.config.Sender = distantSender{c.getNode(host.config.NodeID).process, delays} }
			c.forEachHost(setSender)
			c.After(0, c.startSteadyWrites)
			for range 4 {
				c.Advance(c.drawDelay(10 * time.Second))
				for range 1 + random.IntN(6) {
					if id := nodeIDs[random.IntN(len(nodeIDs))]; c.getNode(id).process == nil {
						c.start(id)
					} else {
						if isGraceful := random.IntN(2) == 0; isGraceful {
							isStopped := false
							c.getNode(id).process.host.TransferLeaderships(func() { isStopped = true })
							c.waitUntil(time.Minute, func() bool { return isStopped })
						}
						c.crash(id)
						c.forEachHost(func(host *Host) { host.HandleDisconnect(fmt.Sprint(id)) })
					}
					c.forEachHost(setSender)
					c.Advance(c.drawDelay(6 * time.Second >> random.IntN(5)))
				}
				for _, index := range random.Perm(len(nodeIDs)) {
					if id := nodeIDs[index]; c.getNode(id).process == nil {
						c.start(id)
						c.forEachHost(setSender)
						c.Advance(c.drawDelay(time.Second))
					}
				}
				c.Advance(maxRoundTrip) // An earlier acknowledgement may be in flight.
				acknowledgedCount := c.acknowledged[0]
				c.waitUntil(10*time.Second+30*maxRoundTrip, func() bool { return c.acknowledged[0] > acknowledgedCount })
			}
		})
	}
}
