package recovery

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// probe is one round of RAFT_PROBE messages, which a candidate sends once it has enough votes, and a leader for a rejoin.
type probe struct {
	challenge uint64
	responses []*wire.RaftMessage
}

// beginProbe returns a probe for each sender of votes, and for each node that an empty one names as desired.
func (s *State) beginProbe(votes []*wire.RaftMessage, c Campaign) (probes []*wire.RaftMessage) {
	var nodeIDs []uint32
	for _, vote := range votes {
		nodeIDs = append(append(nodeIDs, keyspace.GetNodeID(vote.From)), vote.DesiredNodeIds...)
	}
	slices.Sort(nodeIDs)
	challenge := s.drawID()
	s.election.probe = probe{challenge: challenge}
	for _, nodeID := range slices.Compact(nodeIDs) {
		if nodeID != keyspace.GetNodeID(c.CandidateID) {
			probes = append(probes, &wire.RaftMessage{Type: wire.RaftMessageType_RAFT_PROBE, To: keyspace.MakeReplicaID(0, nodeID), Challenge: challenge})
		}
	}
	return probes
}

// HandleProbeResponse counts response if it answers the current probe of the campaign.
func (s *State) HandleProbeResponse(response *wire.RaftMessage, c Campaign) Progress {
	p := &s.election.probe
	if p.challenge == 0 || response.Challenge != p.challenge || containsRun(p.responses, response.RunId) {
		return Progress{}
	}
	p.responses = append(p.responses, response)
	return s.countConfirmedVotes(c)
}

// isConfirmed reports whether vote has the probe responses that it needs, if any.
func (s *State) isConfirmed(vote *wire.RaftMessage, c Campaign) bool {
	mayBeForgotten := !c.IsPreVote && vote.From != c.CandidateID &&
		slices.ContainsFunc(c.VoterSets, func(voters []uint64) bool { return len(voters) >= minProbedVoterCount })
	if mayBeForgotten && !containsRun(s.election.probe.responses, vote.RunId) {
		return false
	}
	return vote.Trust != wire.ReplicaTrust_TRUST_EMPTY || s.isForced || s.passesLogCheck(vote, c)
}

// passesLogCheck reports whether enough of the desired nodes in emptyVote know of no committed entry that the
// candidate lacks. The voter's node has lost its tombstones, so it cannot tell whether the replica was removed.
func (s *State) passesLogCheck(emptyVote *wire.RaftMessage, c Campaign) bool {
	e := &s.election
	agreeingNodeIDs := []uint32{keyspace.GetNodeID(c.CandidateID)}
	for _, response := range e.probe.responses {
		// Under a newer cluster map, a node without data may have deleted the entries that the candidate lacks.
		mayBeAhead := s.record.written.IsBefore(Position{response.CommitTerm, response.Commit}) ||
			response.Commit == 0 && response.MapVersion > emptyVote.MapVersion
		// Nodes that restart during the vote could each answer from a lost disk, one after another.
		if !mayBeAhead && (c.IsPreVote || containsRun(e.preVoteProbeResponses, response.RunId)) {
			agreeingNodeIDs = append(agreeingNodeIDs, keyspace.GetNodeID(response.From))
		}
	}
	desired := emptyVote.DesiredNodeIds
	agreeing := slices.DeleteFunc(slices.Clone(desired), func(nodeID uint32) bool { return !slices.Contains(agreeingNodeIDs, nodeID) })
	return len(agreeing) >= min(len(desired), maxCheckedNodeCount)
}
