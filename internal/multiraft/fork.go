package multiraft

import (
	"math"

	"github.com/primakv/primakv/internal/multiraft/logstore"
	"github.com/primakv/primakv/internal/wire"
)

// This file extends Raft's log matching to the content of entries.
//
// A leader that was restored with its memory may sync a fork, which is new entries under the terms and indexes of
// forgotten ones, and then crash. It cannot discard its last entries at each start, because they may be one of the two
// copies of a commit. Logs are therefore compared wherever one prevails over another:
//
//   - The author of a fork yields to each voter. Its recovery quorum has an intact copy of each committed entry.
//   - A follower yields to the leader of a later term, as in any conflict.
//
// Neither comparison occurs once a follower has an entry of the current term. See journal/forked-terms.md.

// addChecksums reports whether message, an append, may be sent. If its checksums were lost in a restart, it
// truncates the log instead, so that Raft sends a snapshot. A damaged leader has none to send.
func (r *replica) addChecksums(message *wire.RaftMessage) bool {
	s := r.store
	if message.LogTerm == message.Term {
		return true
	}
	if message.Index < s.FirstComparableIndex && !r.needsRepair() {
		s.TruncatePrefix(s.FirstComparableIndex, math.MaxInt64)
		r.raft.ReportUnreachable(message.To)
		return false
	}
	message.Checksums = s.ListChecksums(message.Index)
	return true
}

// discardForkAgainstVoter must precede the counting of vote. It ends the campaign if it discards an entry.
func (r *replica) discardForkAgainstVoter(vote *wire.RaftMessage) {
	s := r.store
	if vote.Checksums.GetTerm() != s.AuthoredTerm || s.FindIndexBeforeFork(vote.Checksums) == s.GetLastIndex() {
		return
	}
	if r.updateStore(); s.GetLastTerm() == s.AuthoredTerm { // Otherwise a later leader has adopted the entries.
		r.discardFork(s.FindIndexBeforeFork(vote.Checksums), vote.From)
	}
}

// discardForkAgainstLeader must precede the step of message, an append. It ignores the entries of the sender's own
// term, in which the sender would be the author of the fork.
func (r *replica) discardForkAgainstLeader(message *wire.RaftMessage) {
	if message.LogTerm == message.Term {
		return
	}
	r.updateStore()
	lastIndex := r.store.FindIndexBeforeFork(message.Checksums)
	for offset, entry := range message.Entries {
		index := message.Index + 1 + uint64(offset)
		if index <= lastIndex && entry.Term < message.Term && r.store.IsForkedAt(index, entry.Term, logstore.ComputeEntryChecksum(entry.Type, entry.Data)) {
			lastIndex = index - 1
		}
	}
	r.discardFork(lastIndex, message.From)
}

// discardForkAgainstSnapshot must precede skipSnapshot, which compares only a term and an index.
func (r *replica) discardForkAgainstSnapshot(message *wire.RaftMessage) {
	if checksums := message.Chunk.State.Checksums; checksums.GetTerm() < message.Term && r.store.FindIndexBeforeFork(checksums) < r.store.GetLastIndex() {
		r.updateStore()
		r.discardFork(r.store.FindIndexBeforeFork(checksums), message.From)
	}
}

func (r *replica) discardFork(lastIndex, peerID uint64) {
	if lastIndex < r.store.GetLastIndex() {
		r.logger.Warn("discarding uncommitted entries that differ from a peer's; their leader was restored from a snapshot",
			"first_index", lastIndex+1, "peer", peerID)
		r.discardEntriesAfter(lastIndex)
	}
}
