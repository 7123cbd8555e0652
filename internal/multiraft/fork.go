package multiraft

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// This file extends Raft's log matching to the content of entries.
//
// A leader that was restored with its memory may sync a fork, which is new entries under the terms and indexes of
// forgotten ones, and then crash. It cannot discard its last entries at each start, because they may be one of the two
// copies of a commit. Logs are therefore compared wherever one prevails over another:
//
//   - The author of a fork yields to each voter. Its recovery quorum has an intact copy of each committed entry.
//   - A follower yields to the leader of a later term, as in any conflict. If it has committed other content, it is replaced.
//
// witness.go covers a leader that has not crashed. See journal/forked-terms.md.

// maxChecksumCount exceeds the length of a fork, which is uncommitted: urgentProposalWindow and a few control entries.
const maxChecksumCount = 4 * urgentProposalWindow

var entryChecksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeEntryChecksum(entryType int32, data []byte) uint32 {
	return crc32.Update(uint32(entryType), entryChecksumTable, data)
}

// findChecksum reports false unless the entry at index has term, and is in the log or was recently truncated.
func (s *store) findChecksum(index, term uint64) (checksum uint32, isFound bool) {
	if index > s.baseIndex && index <= s.lastIndex() {
		return s.locate(index).checksum, s.locate(index).term == term
	}
	for _, known := range []*wire.EntryChecksums{s.baseChecksums, s.checkpoint.Checksums} {
		if offset := index - known.GetFirstIndex(); known.GetTerm() == term && offset < uint64(len(known.GetValues())) {
			return known.Values[offset], true
		}
	}
	return 0, false
}

// listChecksums describes the entry at lastIndex and its predecessors of the same term. It returns nil if that entry is unknown.
func (s *store) listChecksums(lastIndex uint64) *wire.EntryChecksums {
	return s.listChecksumsOfTerm(s.termAt(lastIndex), lastIndex)
}

// listChecksumsOfTerm is listChecksums for an entry of term, which may have been truncated.
func (s *store) listChecksumsOfTerm(term, lastIndex uint64) *wire.EntryChecksums {
	checksums := &wire.EntryChecksums{Term: term, FirstIndex: lastIndex + 1, Values: make([]uint32, 0, maxChecksumCount)}
	for range maxChecksumCount {
		checksum, isFound := s.findChecksum(checksums.FirstIndex-1, checksums.Term)
		if !isFound {
			break
		}
		checksums.FirstIndex, checksums.Values = checksums.FirstIndex-1, append(checksums.Values, checksum)
	}
	if len(checksums.Values) == 0 {
		return nil
	}
	slices.Reverse(checksums.Values)
	return checksums
}

// addChecksums reports whether message, an append, may be sent. If its checksums were lost in a restart, it
// truncates the log instead, so that Raft sends a snapshot. A damaged leader has none to send.
func (r *replica) addChecksums(message *wire.RaftMessage) bool {
	s := r.store
	if message.LogTerm != message.Term && message.Index < s.firstComparableIndex && !r.needsRepair() {
		s.truncatePrefix(s.firstComparableIndex, math.MaxInt64)
		r.raft.ReportUnreachable(message.To)
		return false
	}
	message.Checksums = s.listChecksums(message.Index)
	return true
}

// isForkedAt reports whether the log has an uncommitted entry of term at index whose content does not have checksum.
func (s *store) isForkedAt(index, term uint64, checksum uint32) bool {
	return index > s.commit && index <= s.lastIndex() && s.termAt(index) == term && s.locate(index).checksum != checksum
}

// findIndexBeforeFork returns the last index of the longest prefix of the log that does not contradict checksums, which may be nil.
func (s *store) findIndexBeforeFork(checksums *wire.EntryChecksums) uint64 {
	for offset, checksum := range checksums.GetValues() {
		if index := checksums.FirstIndex + uint64(offset); s.isForkedAt(index, checksums.Term, checksum) {
			return index - 1
		}
	}
	return s.lastIndex()
}

// discardForkAgainstVoter must precede the counting of vote. It ends the campaign if it discards an entry.
func (r *replica) discardForkAgainstVoter(vote *wire.RaftMessage) {
	s := r.store
	if vote.Checksums.GetTerm() != s.authoredTerm || s.findIndexBeforeFork(vote.Checksums) == s.lastIndex() {
		return
	}
	if r.updateStore(); s.lastTerm() == s.authoredTerm { // Otherwise a later leader has adopted the entries.
		r.discardFork(s.findIndexBeforeFork(vote.Checksums), vote.From)
	}
}

// findContradiction returns the first entry in checksums, which may be nil, for which s has other content, or 0.
func (s *store) findContradiction(checksums *wire.EntryChecksums) (index uint64) {
	for offset, expected := range checksums.GetValues() {
		index = checksums.FirstIndex + uint64(offset)
		if checksum, isFound := s.findChecksum(index, checksums.Term); isFound && checksum != expected {
			return index
		}
	}
	return 0
}

func (s *store) contradicts(checksums *wire.EntryChecksums) bool {
	return s.findContradiction(checksums) != 0
}

// findFork returns the first entry that message, an append, holds or describes with other content than s, or zeros.
func (s *store) findFork(message *wire.RaftMessage) (index, term uint64) {
	if index = s.findContradiction(message.Checksums); index != 0 {
		return index, message.Checksums.Term
	}
	for offset, entry := range message.Entries {
		index = message.Index + 1 + uint64(offset)
		if checksum, isFound := s.findChecksum(index, entry.Term); isFound && checksum != computeEntryChecksum(entry.Type, entry.Data) {
			return index, entry.Term
		}
	}
	return 0, 0
}

// resolveFork reports whether Raft may step message, an append.
func (r *replica) resolveFork(message *wire.RaftMessage) bool {
	r.updateStore()
	switch index, term := r.store.findFork(message); {
	case message.Term < r.store.term, term == message.Term, r.witness.contradictsAppend(message):
		return false // The sender is deposed, or has been rolled back. The next heartbeat response tells it so.
	case index > r.store.commit:
		r.discardFork(index-1, message.From)
	case index != 0:
		r.logger.Warn("the replica has lost state", "error", fmt.Sprintf("the leader has other content at the committed index %d", index))
		r.recovery.Distrust(index) // Its rejoin request makes the leader replace it.
		return false
	}
	return true
}

// discardForkAgainstSnapshot must precede skipSnapshot, which compares only a term and an index.
func (r *replica) discardForkAgainstSnapshot(message *wire.RaftMessage) {
	if checksums := message.Chunk.State.Checksums; checksums.GetTerm() < message.Term && r.store.findIndexBeforeFork(checksums) < r.store.lastIndex() {
		r.updateStore()
		r.discardFork(r.store.findIndexBeforeFork(checksums), message.From)
	}
}

func (r *replica) discardFork(lastIndex, peerID uint64) {
	if lastIndex < r.store.lastIndex() {
		r.logger.Warn("discarding uncommitted entries that differ from a peer's; their leader was restored from a snapshot",
			"first_index", lastIndex+1, "peer", peerID)
		r.discardEntriesAfter(lastIndex)
	}
}
