package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
)

// growFromOneVoter moves a group from node 1 to nodeIDs and commits values at each stage. It copies
// the disk of node 1 once isCopyDue holds for its replica, and returns the function that restores it.
func growFromOneVoter(t *testing.T, nodeIDs []uint32, isCopyDue func(*replica) bool) (c *testCluster, restore func()) {
	c = startCluster(t, 1, Timing{}, 3, []uint32{1})
	c.write(0, 5)
	c.setPlacement(0, 1, 2)
	c.waitUntil(time.Minute, func() bool { return isCopyDue(c.getReplica(1, 0)) })
	restore = c.copyDisk(1)
	c.waitUntilConverged()
	c.setPlacement(0, nodeIDs...)
	c.waitUntilConverged()
	c.write(0, 5)
	return c, restore
}

// shrinkToOneVoter returns once node 1 has applied the removal of node 2. The filter keeps node 2 from
// learning that its removal is committed.
func shrinkToOneVoter(t *testing.T) *testCluster {
	c := startCluster(t, 1, Timing{}, 2, []uint32{1, 2})
	leader := c.getReplica(1, 0)
	index := leader.store.lastIndex() + 1
	c.filter = func(message *wire.RaftMessage) bool { return message.Commit < index }
	c.setPlacement(0, 1)
	c.waitUntil(time.Second, func() bool { return leader.applied.AppliedIndex == index })
	return c
}

func hasDurableLearner(r *replica) bool {
	return len(r.applied.Learners) == 1 && !r.lastWrite.isPending()
}

func TestOldCopyOfTheOnlyVoterStopsAndReplacesNoReplica(t *testing.T) {
	copyConditions := map[string]func(*replica) bool{
		"no learner": func(*replica) bool { return true },
		"a learner":  hasDurableLearner,
	}
	// Each of these decides which messages reach node 1.
	filters := map[string]func(*wire.RaftMessage) bool{
		"all messages": nil,
		"only responses": func(message *wire.RaftMessage) bool {
			return message.To != 1 || !isFromLeader(message) && !isVoteRequest(message)
		},
	}
	for copyName, isCopyDue := range copyConditions {
		for filterName, filter := range filters {
			for _, nodeIDs := range [][]uint32{{1, 2}, threeNodes} {
				t.Run(fmt.Sprintf("%s, %s, nodes %v", copyName, filterName, nodeIDs), func(t *testing.T) {
					c, restore := growFromOneVoter(t, nodeIDs, isCopyDue)
					healthy := c.getReplica(2, 0)
					restore()
					// Alone, node 1 raises its term and index above those of its peers.
					c.getNode(1).isIsolated = true
					for range 20 {
						c.start(1)
						c.Advance(time.Second)
						c.crash(1)
					}
					c.getNode(1).isIsolated, c.getNode(1).expectsFailure, c.filter = false, true, filter
					c.start(1)
					c.Advance(10 * time.Second)
					require.False(t, healthy.isClosed, "the replica of node 2 was destroyed")
					require.True(t, healthy.recovery.isTrusted())
					require.ErrorIs(t, c.getNode(1).failure, ErrOldCopy)
					require.Nil(t, c.getReplica(1, 0).leadership)

					c.wipe(1)
					c.getNode(1).expectsFailure, c.filter = false, nil
					c.start(1)
					c.waitUntilConverged()
					require.Len(t, c.histories[0], 10)
				})
			}
		}
	}
}

// The copy has the promotion of node 2, but not the commit index that covers it.
func TestOnlyVoterWithAnUnappliedPromotionDoesNotElectItself(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 2, []uint32{1})
	c.setPlacement(0, 1, 2)
	leader := c.getReplica(1, 0)
	c.waitUntil(time.Minute, func() bool { return len(leader.applied.Learners) == 1 })
	index := leader.store.lastIndex() + 1
	for leader.store.lastIndex() < index {
		c.Advance(time.Microsecond)
	}
	var restore func()
	leader.lastWrite.callbacks = append([]func(){func() { restore = c.copyDisk(1) }}, leader.lastWrite.callbacks...)
	c.waitUntilConverged()
	c.write(0, 5)
	restore()
	c.start(1)
	c.Advance(0)
	require.Equal(t, index, c.getReplica(1, 0).store.lastIndex())
	c.waitUntilConverged()
	require.Len(t, c.histories[0], 5)
}

// Node 2 is down while it is removed, so it returns as a voter of an earlier configuration.
func TestCurrentOnlyVoterReplacesARemovedReplica(t *testing.T) {
	c := shrinkToOneVoter(t)
	c.write(0, 5)
	c.crash(1, 2)
	c.filter = nil
	c.setPlacement(0, 1, 2)
	c.start(1, 2)
	c.waitUntilConverged()
	require.Len(t, c.histories[0], 5)
}

// The wiped node 1 keeps its replica ID as an elector. The last checkpoint of node 2 is the snapshot
// that it once received, in which that ID is the only voter.
func TestSnapshotDoesNotMakeAWipedReplicaTheOnlyVoter(t *testing.T) {
	c, _ := growFromOneVoter(t, []uint32{1, 2}, func(*replica) bool { return true })
	c.wipe(1)
	c.start(1)
	c.waitUntil(time.Minute, func() bool { return c.getReplica(1, 0) != nil })
	for empty := c.getReplica(1, 0); !empty.isInstallingSnapshot(); c.Advance(100 * time.Microsecond) {
		require.Less(t, c.Now(), 5*time.Minute)
	}
	c.getNode(1).isIsolated = true
	c.requireNoLeader()
	c.getNode(1).isIsolated = false
	c.waitUntilConverged()
	require.Len(t, c.histories[0], 10)
}

// Alone, the old copy removes its learner under a map of its own. No message then proves that it is old,
// if it has also truncated its log beyond the commit index of node 2.
func TestOnlyVoterReplacesNoVoterThatLacksItsRemoval(t *testing.T) {
	c, restore := growFromOneVoter(t, []uint32{1, 2}, hasDurableLearner)
	healthy := c.getReplica(2, 0)
	restore()
	c.getNode(1).isIsolated = true
	c.start(1)
	c.getNode(1).process.host.SetClusterMap(&wire.ClusterMap{
		Version: c.clusterMap.Version + 1, Nodes: c.clusterMap.Nodes, Groups: []*wire.Placement{{NodeIds: []uint32{1}}},
	})
	c.Advance(time.Second)
	c.setPlacement(0, 1, 2)
	c.filter = func(message *wire.RaftMessage) bool {
		if message.Type == wire.RaftMessageType_RAFT_STATE_RESPONSE {
			message.Index = 0
		}
		return true
	}
	c.getNode(1).isIsolated = false
	c.Advance(10 * time.Second)
	require.False(t, healthy.isClosed, "the replica of node 2 was destroyed")
	require.Contains(t, c.getReplica(1, 0).getStatus().WaitReason, "node 2 has a voter")
}

// No disk is an old copy, so no host may fail. Once the group has grown, each node is wiped in turn.
func TestGrowthFromOneVoterUnderRandomFaults(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startCluster(t, seed, []Timing{{}, smallTiming}[seed%2], 3, []uint32{1})
			c.lossRate = 0.03
			restartRandomNodes := func() {
				for range 6 {
					c.call(1+c.Rand().Uint32N(3), c.makeWrite(0, 0))
					c.Advance(c.drawDelay(400 * time.Millisecond))
					id := 1 + c.Rand().Uint32N(3)
					c.crash(id)
					c.start(id)
				}
				c.write(0, 3)
				c.waitUntilConverged()
			}
			for _, nodeIDs := range [][]uint32{{1, 2}, threeNodes} {
				c.setPlacement(0, nodeIDs...)
				restartRandomNodes()
				for _, id := range nodeIDs {
					c.wipe(id)
					c.start(id)
					restartRandomNodes()
				}
			}
		})
	}
}

// restartWithLearner returns once node 1 leads again as the only voter. Its learner 2 has answered no query.
func restartWithLearner(t *testing.T) (c *testCluster, leader *replica) {
	c = startCluster(t, 1, Timing{}, 3, []uint32{1})
	c.setPlacement(0, 1, 2)
	c.waitUntil(time.Minute, func() bool { return hasDurableLearner(c.getReplica(1, 0)) })
	c.crash(1, 2)
	c.start(1)
	c.waitUntil(time.Minute, func() bool { return c.findLeader(0) == 1 })
	return c, c.getReplica(1, 0)
}

func TestEachKindOfEvidenceStopsTheOnlyVoter(t *testing.T) {
	for name, addEvidence := range map[string]func(*wire.RaftMessage){
		"later configuration":   func(response *wire.RaftMessage) { response.AppliedMapVersion++ },
		"promoted learner":      func(response *wire.RaftMessage) { response.IsVoter = true },
		"later committed entry": func(response *wire.RaftMessage) { response.Index++ },
		"other committed entry": func(response *wire.RaftMessage) { response.LogTerm++ },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := restartWithLearner(t)
			response := &wire.RaftMessage{
				Type: wire.RaftMessageType_RAFT_STATE_RESPONSE, From: leader.applied.Learners[0], To: leader.id,
				AppliedMapVersion: leader.applied.MapVersion, Index: leader.store.lastIndex(), LogTerm: leader.store.lastTerm(),
			}
			require.False(t, leader.provesOldCopy(response))
			addEvidence(response)
			c.getNode(1).expectsFailure = true
			leader.worker.routeMessage(response)
			c.requireNoLeader()
			require.ErrorIs(t, c.getNode(1).failure, ErrOldCopy)
		})
	}
}

func TestOnlyVoterWaitsForACurrentResponse(t *testing.T) {
	for name, corrupt := range map[string]func(*wire.RaftMessage){
		"response to another query":           func(message *wire.RaftMessage) { message.Challenge++ },
		"node without data under a newer map": func(message *wire.RaftMessage) { message.MapVersion = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := restartWithLearner(t)
			c.filter = func(message *wire.RaftMessage) bool {
				require.False(t, isFromLeader(message), message)
				if message.Type == wire.RaftMessageType_RAFT_STATE_QUERY {
					corrupt(message)
				}
				return true
			}
			lastIndex := leader.store.lastIndex()
			c.setPlacement(0, threeNodes...)
			c.wipe(2)
			c.start(2)
			c.Advance(5 * time.Second)
			require.Equal(t, lastIndex, leader.store.lastIndex(), "the configuration changed")
			c.filter = nil
			c.waitUntilConverged()
		})
	}
}
