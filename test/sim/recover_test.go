package sim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

var (
	recoverSeedCount = flag.Uint64("recover-seeds", 12, "number of seeds that TestDeadNodeReturnsAfterRecover runs")
	logsRecoverSeeds = flag.Bool("recover-log", false, "print the faults and the nodes' logs of TestDeadNodeReturnsAfterRecover")
)

// A lagging node is recovered after one node has died and one has lost its disk. The dead node then returns under
// load, exits and is replaced. The history begins after the recovery, so it may lack nothing.
func TestDeadNodeReturnsAfterRecover(t *testing.T) {
	for seed := range *recoverSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var logOutput io.Writer
			if *logsRecoverSeeds {
				logOutput = os.Stdout
			}
			s := newSimulation(seed, logOutput)
			s.settings.startsWithTwoNodes, s.settings.nodeCount = false, max(s.settings.nodeCount, 3)
			require.NoError(t, s.createCluster())
			require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))

			dead, returnDeadNode, lastEarlierTS := s.exceedFaultTolerance()
			result, err := s.recoverCluster(generation.Config{AcceptsDataLoss: true}, dead)
			require.NoError(t, err, s.describeReplicas())
			require.Greater(t, s.requestTimestamp(), lastEarlierTS)

			for range s.settings.clientCount {
				s.clients = append(s.clients, s.startWorkloadClient())
			}
			s.scheduler.Advance(drawDuration(s.scheduler.Rand(), 2*time.Second))
			dead.mayBeRetired = true
			returnDeadNode()
			require.NoError(t, s.waitUntil(recoveryTimeout, dead.checkRetirement))
			for range 4 {
				s.scheduler.Advance(drawDuration(s.scheduler.Rand(), time.Second))
				inject := drawOne(s.scheduler.Rand(), []func(*machine) func(){s.crashNode, s.isolateNode, s.restartGracefully})
				undo := inject(s.drawTarget())
				s.scheduler.Advance(drawDuration(s.scheduler.Rand(), 2*time.Second))
				undo()
			}
			if err := s.waitUntil(recoverDelay, s.checkReplicas); err != nil && strings.Contains(s.describeReplicas(), recovery.SingleVoterAdvice) {
				// The bug of TestOnlyVoterResumesAfterARestart: the only copy has restarted before its first replica was added.
				knownbug.ExpectRace(t, err)
				_, err = s.recoverCluster(generation.Config{})
				require.NoError(t, err)
			}
			s.isWorkloadStopped = true
			require.NoError(t, errors.Join(s.checkRecovery(), s.checkHistory(), s.checkLeadersSince(result.Generation)))
		})
	}
}

// exceedFaultTolerance takes the three replicas of a shard out of service under load: the first lags, the second is
// dead until returnDeadNode, and the third is wiped.
func (s *simulation) exceedFaultTolerance() (dead *machine, returnDeadNode func(), lastTS uint64) {
	random, members, writer := s.scheduler.Rand(), s.listMembers(1), s.startClient()
	random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	lagging, dead, wiped := members[0], members[1], members[2]
	writer.Post(writer.writeUncheckedKeys)
	s.scheduler.Advance(drawDuration(random, time.Second))
	lagging.crash()
	if random.IntN(4) == 0 {
		s.addMachine().start()
	}
	for range random.IntN(3) {
		s.scheduler.Advance(drawDuration(random, 2*time.Second))
		restarted := drawOne(random, members[1:])
		restarted.killProcess()
		restarted.start()
	}
	s.scheduler.Advance(drawDuration(random, 3*time.Second))
	lastTS = s.requestTimestamp()
	writer.kill(true)
	returnDeadNode = drawOne(random, []func(*machine) func(){s.crashNode, s.crashNode, s.pauseNode})(dead)
	s.scheduler.Advance(time.Second)
	wiped.crash()
	wiped.wipeDisk()
	wiped.start()
	lagging.start()
	s.scheduler.Advance(drawDuration(random, 3*time.Second))
	return dead, returnDeadNode, lastTS
}

func (s *simulation) pauseNode(m *machine) (resume func()) {
	m.endpoint.isPaused = true
	return m.endpoint.resume
}

// writeUncheckedKeys commits and abandons transactions on keys that the history does not cover, until the client dies.
func (c *client) writeUncheckedKeys() {
	c.runJobTxn(func(txn *coordinator.Txn) {
		for range 2 {
			mustSucceed(txn.Put([]byte(drawKey(c.Rand(), "earlier")), fmt.Append(nil, c.Rand().Uint64())))
		}
		c.endJobTxn(txn, func() { c.After(drawDuration(c.Rand(), 20*time.Millisecond), c.writeUncheckedKeys) })
	})
}

// requestTimestamp returns 0 if the oracle does not answer.
func (s *simulation) requestTimestamp() (ts uint64) {
	s.runUntilDone(func(done func()) {
		request := &wire.Request{Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}}
		s.operator.router.Call(request, operatorTimeout, func(response *wire.Response) {
			ts = response.GetTimestamps().GetFirst()
			done()
		})
	})
	return ts
}

func (m *machine) checkRetirement() error {
	if m.mayBeRetired {
		return fmt.Errorf("the retired node %s still runs", m.address)
	}
	return nil
}

// checkLeadersSince is checkLeaders without the leaders of generations before first.
func (s *simulation) checkLeadersSince(first uint64) error {
	for group := range s.network.observer.groups {
		h := &s.network.observer.groups[group]
		h.leaders = slices.DeleteFunc(h.leaders, func(leader leaderTerm) bool { return keyspace.GetGeneration(leader.term) < first })
	}
	return s.checkLeaders()
}
