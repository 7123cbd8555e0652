package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// singleVoterAdvice applies to a directory of data format 1, in which a cluster could grow from one node.
const singleVoterAdvice = "the data directory has a single voter, and may be a copy from before its cluster grew; if it is the node's current " +
	"directory, run `primakv recover --node ADDRESS --yes`, and otherwise start the node on an empty directory with --join"

func (r *replica) getStatus() *wire.ReplicaStatus {
	return &wire.ReplicaStatus{
		Group: r.group, ReplicaId: r.id, Role: r.getRole(), Term: r.store.term, LeaderNodeId: keyspace.GetNodeID(r.leaderID),
		AppliedIndex: r.applied.AppliedIndex, CommitIndex: r.store.commit, LastIndex: r.store.lastIndex(),
		Recovering: !r.recovery.isTrusted(), Serving: r.isServing(),
		VoterNodeIds: listNodes(r.applied.Voters), LearnerNodeIds: listNodes(r.applied.Learners),
		WaitReason: r.explainWait(), RefusedCalls: r.refusedCallCount, Damage: r.describeDamage(),
	}
}

func (r *replica) getRole() wire.ReplicaRole {
	switch {
	case r.role == raft.StateLeader:
		return wire.ReplicaRole_ROLE_LEADER
	case r.role != raft.StateFollower:
		return wire.ReplicaRole_ROLE_CANDIDATE
	case r.isVoter(r.id):
		return wire.ReplicaRole_ROLE_FOLLOWER
	}
	return wire.ReplicaRole_ROLE_LEARNER
}

func (r *replica) explainWait() string {
	switch {
	case r.incoming != nil:
		return "receiving a snapshot"
	case r.leaderID == 0 && r.role == raft.StatePreCandidate:
		return r.explainElection()
	case r.leaderID == 0 && r.store.isEmpty():
		return "has no data and no leader to copy it from"
	case r.leaderID == 0:
		return "no leader"
	case r.recovery.isTrusted():
		return ""
	case r.recovery.admittedTerm == 0:
		return fmt.Sprintf("waiting for the leader on node %d to confirm its leadership without this replica", keyspace.GetNodeID(r.leaderID))
	}
	return fmt.Sprintf("catching up with the leader on node %d", keyspace.GetNodeID(r.leaderID))
}

func (r *replica) explainElection() string {
	ballots := r.ballots.preVotes
	voters := slices.Concat(r.applied.Voters, r.listNextVoters())
	slices.Sort(voters)
	missing := slices.DeleteFunc(slices.Compact(voters), func(id uint64) bool {
		return slices.ContainsFunc(ballots, func(ballot *wire.RaftMessage) bool { return ballot.From == id })
	})
	result := countBallots(ballots, r.applied.Voters)
	if result.voterCount == 1 && !r.recovery.isTrusted() {
		return "no leader: " + singleVoterAdvice
	}
	if len(ballots) <= result.voterCount/2 {
		return fmt.Sprintf("no leader: nodes %v have not granted their vote; start them if they are down", listNodes(missing))
	}
	action := "run `primakv recover` on the restarted nodes whose disks are current"
	if len(missing) > 0 {
		action = fmt.Sprintf("nodes %v have not granted their vote: start them, or %s", listNodes(missing), action)
	} else if result.abstentionCount == 1 && result.provisionalCount == 1 {
		action = "start all nodes that are down, which may have later entries, and only if that fails " + action
	}
	return fmt.Sprintf("no leader: of %d voters, %d have restarted and may have an old disk, and %d have no data; %s",
		result.voterCount, result.grantCount-result.trustedCount, result.abstentionCount, action)
}
