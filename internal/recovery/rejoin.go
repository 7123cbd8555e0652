package recovery

import (
	"fmt"

	"github.com/primakv/primakv/internal/wire"
)

// rejoin is the progress of a follower that is not trusted.
type rejoin struct {
	leaderMessage *wire.RaftMessage // The last one that was answered with a request.
	acceptedTerm  uint64            // The term whose leader has accepted this run, or 0.
	targetIndex   uint64            // That leader's last index at the time.
}

// MayFollow reports whether Raft may receive the messages of the leader of term.
func (s *State) MayFollow(term uint64) bool {
	return s.IsTrusted() || term == s.rejoin.acceptedTerm
}

// HandleLeaderMessage asks the sender of message for a rejoin if one is due. If message shows that Raft cannot
// repair the log, it first starts a new recovery, and returns the reason.
func (s *State) HandleLeaderMessage(message *wire.RaftMessage) error {
	err := s.checkLog(message)
	if err != nil {
		s.Distrust(message.Commit)
	}
	if !s.IsTrusted() && message.Term != s.rejoin.acceptedTerm {
		s.rejoin.leaderMessage = message
		last, committed := s.written, s.replica.GetCommitted()
		s.replica.Send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_REJOIN, To: message.From, Term: message.Term, Challenge: message.Challenge,
			Index: last.Index, LogTerm: last.Term, Commit: committed.Index, CommitTerm: committed.Term,
		})
	}
	return err
}

// checkLog detects a loss that exceeds the fault model, on this replica or on the leader.
func (s *State) checkLog(message *wire.RaftMessage) error {
	switch commit, lastIndex := s.replica.GetCommitted().Index, s.written.Index; {
	case !s.MayFollow(message.Term):
	case message.Type == wire.RaftMessageType_RAFT_HEARTBEAT && message.Commit > lastIndex:
		return fmt.Errorf("the log ends at index %d, but index %d was acknowledged", lastIndex, message.Commit)
	case message.Type == wire.RaftMessageType_RAFT_APPEND && message.Index <= commit:
		position := Position{message.LogTerm, message.Index}
		if count := min(commit-message.Index, uint64(len(message.Entries))); count > 0 {
			position = Position{message.Entries[count-1].Term, message.Index + count}
		}
		if s.replica.LacksEntry(position) {
			return fmt.Errorf("the leader has another entry at the committed index %d", position.Index)
		}
	}
	return nil
}

// HandleRejoinResponse returns nil unless response accepts this run in a later term than before. It then returns
// the leader's last message to be received again, so that replication does not wait for the next heartbeat.
func (s *State) HandleRejoinResponse(response *wire.RaftMessage) (leaderMessage *wire.RaftMessage) {
	if !s.IsTrusted() && response.Challenge == s.runID && response.Term > s.rejoin.acceptedTerm && s.knowsReplicaFence(response, s.replica.ID) {
		leaderMessage, s.rejoin = s.rejoin.leaderMessage, rejoin{acceptedTerm: response.Term, targetIndex: response.Index}
		if s.written.Index == 0 {
			s.rebuildTarget = Position{response.Term, response.Index}
		}
	}
	return leaderMessage
}

// RecordMatch reports that the log durably matches that of the leader of term through index.
func (s *State) RecordMatch(term, index uint64) {
	if !s.IsTrusted() && term == s.rejoin.acceptedTerm && index >= s.rejoin.targetIndex {
		s.Trust()
	}
}
