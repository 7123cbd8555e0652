package recovery

import (
	"fmt"

	"github.com/primakv/primakv/api/wire"
)

// rejoin is the progress of a follower that is not trusted.
type rejoin struct {
	acceptedTerm uint64 // The term whose leader has accepted this run, or 0.
	targetIndex  uint64 // That leader's last index at the time.
	// requestedTerm limits requests to one per tick and term, apart from replies to a challenge.
	requestedTerm uint64
}

// Tick allows another rejoin request.
func (s *State) Tick() { s.rejoin.requestedTerm = 0 }

// MayFollow reports whether Raft may receive the messages of the leader of term.
func (s *State) MayFollow(term uint64) bool {
	return s.trust != wire.ReplicaTrust_TRUST_RECOVERING || term == s.rejoin.acceptedTerm
}

// RecordMatch reports that the log durably matches that of the leader of term through index.
func (s *State) RecordMatch(term, index uint64) {
	if !s.IsTrusted() && term == s.rejoin.acceptedTerm && index >= s.rejoin.targetIndex {
		s.Trust()
	}
}

// CheckLog starts a new recovery, and returns the reason, if leaderMessage shows that Raft cannot repair log.
func (s *State) CheckLog(leaderMessage *wire.RaftMessage, log Log) (err error) {
	switch lastIndex := s.record.written.Index; {
	case !s.MayFollow(leaderMessage.Term):
	case leaderMessage.Type == wire.RaftMessageType_RAFT_HEARTBEAT && leaderMessage.Commit > lastIndex:
		err = fmt.Errorf("the log ends at index %d, but index %d was acknowledged", lastIndex, leaderMessage.Commit)
	case leaderMessage.Type == wire.RaftMessageType_RAFT_APPEND && conflictsWithCommitted(leaderMessage, log):
		err = fmt.Errorf("the leader has another entry at or below commit index %d", log.GetCommitted().Index)
	}
	if err != nil {
		s.runID, s.rejoin, s.isForced = s.drawID(), rejoin{}, false
		s.setTrust(wire.ReplicaTrust_TRUST_RECOVERING)
	}
	return err
}

// conflictsWithCommitted reports whether an append names another entry at a committed index, as it can after
// Force on a stale copy.
func conflictsWithCommitted(message *wire.RaftMessage, log Log) bool {
	commit := log.GetCommitted().Index
	if message.Index > commit {
		return false
	}
	position := Position{message.LogTerm, min(commit, message.Index+uint64(len(message.Entries)))}
	if position.Index > message.Index {
		position.Term = message.Entries[position.Index-message.Index-1].Term
	}
	return log.Contradicts(position)
}

// MakeRejoinRequest returns the request to the sender of leaderMessage, or nil if none is due.
func (s *State) MakeRejoinRequest(leaderMessage *wire.RaftMessage, log Log) *wire.RaftMessage {
	term := leaderMessage.Term
	if s.IsTrusted() || term == s.rejoin.acceptedTerm || term == s.rejoin.requestedTerm && leaderMessage.Challenge == 0 {
		return nil
	}
	s.rejoin.requestedTerm = term
	last, committed := s.record.written, log.GetCommitted()
	return &wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_REJOIN, To: leaderMessage.From, Term: term, Challenge: leaderMessage.Challenge,
		Index: last.Index, LogTerm: last.Term, Commit: committed.Index, CommitTerm: committed.Term,
	}
}

// HandleRejoinResponse reports whether response accepts this run in a later term than before.
func (s *State) HandleRejoinResponse(response *wire.RaftMessage) bool {
	if s.IsTrusted() || response.Challenge != s.runID || response.Term <= s.rejoin.acceptedTerm {
		return false
	}
	s.rejoin.acceptedTerm, s.rejoin.targetIndex = response.Term, response.Index
	return true
}
