package recovery

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
)

// SingleVoterAdvice applies after a recovery from one disk, and to a directory of data format 1, in which a cluster could grow from one node.
const SingleVoterAdvice = "the data directory has a single voter, and may be a copy from before its cluster grew; if it is the node's current " +
	"directory, run `primakv recover` with the node in --confirm-current, and otherwise start the node on an empty directory with --join"

// ExplainPreVote tells an operator why the pre-votes do not suffice, and what to do.
func (s *State) ExplainPreVote() string {
	votes := s.election.preVote.votes
	missingNodeIDs := slices.Compact(keyspace.ListNodeIDs(slices.DeleteFunc(s.listVoters(), votes.hasSender)))
	t := s.countVotes(votes, s.replica.ListVoterSets()[0])
	action := "run `primakv recover`"
	switch {
	case t.voterCount == 1 && !s.IsTrusted():
		return SingleVoterAdvice
	case len(votes) < t.getMajority():
		return fmt.Sprintf("nodes %v have not granted their vote; start them if they are down", missingNodeIDs)
	case len(missingNodeIDs) > 0:
		action = fmt.Sprintf("nodes %v have not granted their vote: start them, or %s", missingNodeIDs, action)
	case t.emptyCount == 1 && t.staleCount == 0:
		action = "start all nodes that are down, which may have later entries, and only if that fails " + action
	}
	if t.staleCount > 0 {
		action = fmt.Sprintf("%d have lost entries that their disks had stored; %s", t.staleCount, action)
	}
	return fmt.Sprintf("of %d voters, %d have restarted or paused and may have an old disk, and %d have no data; %s",
		t.voterCount, t.recoveringCount, t.emptyCount, action)
}
