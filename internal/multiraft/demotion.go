package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A recovering replica counts only in a recovery quorum, which is 3 of 3 voters, but 2 of 2. A leader therefore
// demotes a silent voter to a learner, so that the others can restart or pause beside it, and promotes it once it
// has caught up. To the cluster map it remains one of the group's replicas. See journal/continuous-trust.md.

// demotionElectionTimeouts is the silence after which a voter is demoted. It exceeds an ordinary restart.
const demotionElectionTimeouts = 4

func (r *replica) isDemoted(id uint64) bool { return slices.Contains(r.applied.Demoted, id) }

// isNewLearner reports whether the replica id is a learner that has never been a voter.
func (r *replica) isNewLearner(id uint64) bool { return r.isLearner(id) && !r.isDemoted(id) }

// shouldDemote requires an odd number of voters, whose majority is as large with one voter fewer, so that a commit
// needs as many disks as before. Among an even number, a majority is already a recovery quorum.
//
// Overload demotes nobody: a late response ends the silence too, a stall of the leader counts as one tick, and a
// node that answers health probes is not silent, whatever its replica does.
func (r *replica) shouldDemote(p *peer) bool {
	return p.ticksSinceResponse > demotionElectionTimeouts*r.worker.host.electionTicks && r.isVoter(p.id) &&
		r.worker.host.health.GetRoundTrip(keyspace.GetNodeID(p.id)) == 0 &&
		len(r.applied.Voters)%2 == 1 && len(r.applied.Demoted) == 0 && r.hasQuorumWithout(p)
}

// listDemoted returns the successor of ReplicaState.Demoted in configuration. A promotion takes effect only
// when its joint configuration ends.
func listDemoted(previous []uint64, configuration *raftpb.ConfState) []uint64 {
	isJoint := len(configuration.VotersOutgoing) > 0
	remaining := slices.DeleteFunc(slices.Clone(previous), func(id uint64) bool { return !isJoint && !slices.Contains(configuration.Learners, id) })
	return append(remaining, configuration.LearnersNext...)
}

// listNextLearners returns the voters that the end of the joint configuration of state makes learners.
func listNextLearners(state *wire.ReplicaState) []uint64 {
	return slices.DeleteFunc(slices.Clone(state.Demoted), func(id uint64) bool { return !slices.Contains(state.OutgoingVoters, id) })
}
