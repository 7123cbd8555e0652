package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A vote waits for the voter's sync, which may outlast any timeout. A candidate that times out therefore probes the
// voters before it abandons its term. A probe response waits for the same sync and follows the vote, so once a quorum has
// answered, the votes were split or lost. Until then a new campaign could not win either, since pre-votes wait too.
// See journal/bug-slow-sync-elections-never-converge.md.

// maxOverdueTimeouts bounds that wait, because the rejection of a pre-vote may reveal a configuration with another quorum.
const maxOverdueTimeouts = 64

// overdueElection is the state of a candidate that has timed out since its last vote arrived.
type overdueElection struct {
	timeoutCount int
	isEnding     bool                // See abandonElectionSoon.
	responses    []*wire.RaftMessage // The result of predictVote for the latest probe response of each node.
}

func (r *replica) isCandidate() bool { return r.raft.BasicStatus().RaftState == raft.StateCandidate }

func (r *replica) isElectionOverdue() bool {
	return r.timer.overdue.timeoutCount > 0 && r.isCandidate()
}

// extendElection handles a timeout, and reports whether the replica stays a candidate in its term.
func (r *replica) extendElection() bool {
	if !r.isCandidate() || r.timer.overdue.timeoutCount == maxOverdueTimeouts {
		return false
	}
	r.timer.elapsedTicks = 0
	r.timer.overdue.timeoutCount++
	return true
}

func (r *replica) listOtherVoters() []uint64 {
	ids := slices.Concat(r.listVoterSets()...)
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == r.id })
}

func (r *replica) probeVoters() {
	for _, id := range r.listOtherVoters() {
		r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_PROBE, To: id})
	}
}

// predictVote returns the stamp with which the sender of a probe response would vote. A node that has no replica, or
// another incarnation than the voter, answers a probe as it is, but creates an empty replica for a vote request.
func (r *replica) predictVote(response *wire.RaftMessage) *wire.RaftMessage {
	if hasEntries := response.Index != 0 || response.Commit != 0; hasEntries && r.isVoter(response.From) {
		return response
	}
	for _, id := range r.listOtherVoters() {
		if keyspace.GetNodeID(id) == keyspace.GetNodeID(response.From) {
			return &wire.RaftMessage{From: id, Trust: wire.ReplicaTrust_TRUST_EMPTY}
		}
	}
	return response
}

// campaignIfAnswered counts a probe response, and abandons an overdue election unless it needs a voter that has not answered.
func (r *replica) campaignIfAnswered(response *wire.RaftMessage) {
	if !r.isElectionOverdue() {
		return
	}
	isFromNodeOf := func(id uint64) func(*wire.RaftMessage) bool {
		return func(other *wire.RaftMessage) bool { return keyspace.GetNodeID(other.From) == keyspace.GetNodeID(id) }
	}
	overdue := &r.timer.overdue
	overdue.responses = append(slices.DeleteFunc(overdue.responses, isFromNodeOf(response.From)), r.predictVote(response))
	isSilent := func(id uint64) bool { return !slices.ContainsFunc(overdue.responses, isFromNodeOf(id)) }
	if r.recovery.CanWinWith(overdue.responses) || !slices.ContainsFunc(r.listOtherVoters(), isSilent) {
		r.abandonElectionSoon()
	}
}

// abandonElectionSoon allows for a vote that a probe response has overtaken. One sync releases both, and a new
// term would repeat that race after another sync. The arrival of a vote ends the overdue state.
func (r *replica) abandonElectionSoon() {
	if r.timer.overdue.isEnding {
		return
	}
	r.timer.overdue.isEnding = true
	r.worker.loop.After(r.worker.config.Timing.HeartbeatInterval/5, func() {
		if !r.isClosed && r.timer.overdue.isEnding && r.isCandidate() {
			r.campaign()
		}
	})
}
