package sim

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// groupHistory is what the Raft messages of one group have shown.
type groupHistory struct {
	leaders      []leaderTerm      // In ascending order of term.
	incarnations map[uint32]uint64 // The highest incarnation of each node ID, if it is not 0.
}

type leaderTerm struct {
	address      string
	term         uint64
	electedIndex uint64 // The leader's last index at its election.
	commitIndex  uint64 // The highest that it has announced.
}

// recordMessage reports whether message is the first append of a leader.
func (h *groupHistory) recordMessage(sender string, message *wire.RaftMessage) bool {
	if nodeID, incarnation := keyspace.GetNodeID(message.To), keyspace.GetIncarnation(message.To); incarnation > h.incarnations[nodeID] {
		h.incarnations[nodeID] = incarnation
	}
	if message.Type != wire.RaftMessageType_RAFT_APPEND {
		return false
	}
	index := len(h.leaders)
	for ; index > 0 && h.leaders[index-1].term >= message.Term; index-- {
		if leader := &h.leaders[index-1]; leader.term == message.Term && leader.address == sender {
			leader.commitIndex = max(leader.commitIndex, message.Commit)
			return false
		}
	}
	h.leaders = slices.Insert(h.leaders, index, leaderTerm{sender, message.Term, message.Index, message.Commit})
	return true
}

// getLeaderAddress returns the leader of the highest term, or "".
func (h *groupHistory) getLeaderAddress() string {
	if len(h.leaders) == 0 {
		return ""
	}
	return h.leaders[len(h.leaders)-1].address
}

// checkLeaders requires that each term has at most one leader, whose log reaches the commit index
// of every earlier term. A stale leader fails this even if no client has used it.
func (s *simulation) checkLeaders() error {
	for group, h := range s.network.observer.groups {
		for index, leader := range h.leaders {
			for _, earlier := range h.leaders[:index] {
				if earlier.term == leader.term || earlier.commitIndex > leader.electedIndex {
					return fmt.Errorf("group %d elected the leader %+v, which conflicts with %+v", group, leader, earlier)
				}
			}
		}
	}
	return nil
}
