package multiraft

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-recovered-learner-blocks-its-node.md.
func TestNodeOfARecoveredLearnerGetsAnotherReplicaAfterARemovalByThePreviousRelease(t *testing.T) {
	c := recoverFromLearner(t, clusterversion.Base, 100)
	leader, sourceID := c.getReplica(1, 0), c.getReplica(4, 0).id
	leader.proposeConfiguration(&raftpb.ConfChangeV2{ // Without the padding, as in the previous release.
		Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
		Changes:    []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &sourceID}},
	})
	c.waitUntil(time.Minute, func() bool { return !leader.isMember(sourceID) })
	var violation error
	if !c.advanceUntil(time.Minute, func() bool { return c.isConverged(0) }) {
		violation = errors.New("node 4 has no voter of group 0 one minute after the removal of its previous replica")
	}
	knownbug.Expect(t, violation)
}
