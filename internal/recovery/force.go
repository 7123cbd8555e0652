package recovery

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// inquiry asks the group's nodes for evidence against a forced election. It outlasts a campaign, because it
// waits longer for a node that does not answer.
type inquiry struct {
	probe        probe
	elapsedTicks int
	isExpired    bool // A node that has not answered counts as down.
}

// Force lets the replica and every empty voter count toward a majority, on an operator's word, until EndForce.
// An election that needs this starts minEpoch or a later epoch.
func (s *State) Force(minEpoch uint64) { s.minForcedEpoch = max(minEpoch, 1) }

// EndForce reports that the group has a leader and a trusted follower again.
func (s *State) EndForce() { s.minForcedEpoch = 0 }

// IsForced reports whether Force has been called since EndForce.
func (s *State) IsForced() bool { return s.minForcedEpoch != 0 }

// TickInquiry advances the time of a forced election. It waits timeoutTicks for an answer, and uses one for
// at most twice as long.
func (s *State) TickInquiry(timeoutTicks int) {
	if s.inquiry.probe.challenge == 0 {
		return
	}
	s.inquiry.elapsedTicks++
	if s.inquiry.isExpired = s.inquiry.elapsedTicks >= timeoutTicks; s.inquiry.elapsedTicks >= 2*timeoutTicks {
		s.inquiry = inquiry{}
	}
}

// TryForcedElection must follow each pre-vote and probe response that has not won the pre-vote c. If the
// result is not 0, the caller must at once request the votes for that term, the first of a new epoch.
func (s *State) TryForcedElection(message *wire.RaftMessage, c Campaign) (term uint64) {
	if message.Type == wire.RaftMessageType_RAFT_PROBE_RESPONSE {
		s.inquiry.probe.addResponse(message)
	}
	if !c.IsPreVote {
		return 0
	}
	votes := s.election.getRound(c).votes
	if !s.hasForcedMajority(votes) {
		return 0
	}
	voterNodeIDs := keyspace.ListNodeIDs(s.listVoters())
	desiredNodeIDs, _ := s.replica.GetPlacement()
	silentNodeIDs := s.listSilentNodes(slices.Concat(voterNodeIDs, desiredNodeIDs))
	if message.Type != wire.RaftMessageType_RAFT_PROBE_RESPONSE {
		s.sendProbe(&s.inquiry.probe, silentNodeIDs)
	}
	if len(silentNodeIDs) > 0 && !s.inquiry.isExpired {
		return 0
	}
	if s.objection = s.findObjection(voterNodeIDs); s.objection != "" {
		return 0
	}
	epoch := max(s.epoch, GetEpoch(c.Term))
	for _, vote := range votes {
		epoch = max(epoch, vote.MinForcedEpoch)
	}
	term = (epoch+1+s.random.Uint64N(maxEpochStep))<<epochShift + 1
	s.election, s.inquiry = election{term: term, preVote: round{votes: votes}, isForced: true}, inquiry{}
	return term
}

// hasForcedMajority reports whether votes include the candidate's and a forced one, and are a majority without
// the recovering voters that no operator has forced.
func (s *State) hasForcedMajority(votes messageList) bool {
	isForced := func(vote *wire.RaftMessage) bool { return vote.MinForcedEpoch != 0 }
	if !votes.hasSender(s.replica.ID) || !slices.ContainsFunc(votes, isForced) {
		return false
	}
	return s.hasQuorum(slices.DeleteFunc(slices.Clone(votes), func(vote *wire.RaftMessage) bool {
		return !isForced(vote) && !s.isSenderTrusted(vote) && vote.Trust != wire.ReplicaTrust_TRUST_EMPTY
	}), tally.hasMajority)
}

// listSilentNodes returns the distinct other nodes among nodeIDs that have not answered the inquiry.
func (s *State) listSilentNodes(nodeIDs []uint32) []uint32 {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodeIDs))), func(nodeID uint32) bool {
		return nodeID == keyspace.GetNodeID(s.replica.ID) || slices.ContainsFunc(s.inquiry.probe.responses, func(response *wire.RaftMessage) bool {
			return keyspace.GetNodeID(response.From) == nodeID
		})
	})
}

// findObjection returns the evidence against a forced election of this replica, or "".
func (s *State) findObjection(voterNodeIDs []uint32) string {
	desiredNodeIDs, mapVersion := s.replica.GetPlacement()
	last := s.written
	for _, response := range s.inquiry.probe.responses {
		switch nodeID := keyspace.GetNodeID(response.From); {
		case response.MapVersion > mapVersion:
			return fmt.Sprintf("node %d has a newer cluster map", nodeID)
		case last.IsBefore(Position{response.LogTerm, response.Index}):
			return fmt.Sprintf("node %d has later entries: run `primakv recover` on that node", nodeID)
		case last.IsBefore(Position{response.CommitTerm, response.Commit}):
			return fmt.Sprintf("node %d has later entries but is no voter: a recovered voter copies them; if that does not end the wait, start the nodes that are down, or empty that node once its other groups have leaders", nodeID)
		}
	}
	// The nodes that are down must not hold a majority of a later configuration, which would go on as a second group.
	// After one move, such a majority consists of desired nodes. After more, it may include a source of a move.
	witnessNodeIDs := desiredNodeIDs
	if addedNodeIDs := slices.DeleteFunc(slices.Clone(desiredNodeIDs), func(nodeID uint32) bool { return slices.Contains(voterNodeIDs, nodeID) }); len(addedNodeIDs) > 1 {
		witnessNodeIDs = slices.Concat(desiredNodeIDs, voterNodeIDs)
	}
	if silentNodeIDs := s.listSilentNodes(witnessNodeIDs); len(silentNodeIDs) > len(desiredNodeIDs)/2 {
		return fmt.Sprintf("nodes %v may hold the group without this replica: start them, on empty directories if their disks are lost", silentNodeIDs)
	}
	return ""
}
