package logstore

import (
	"hash/crc32"
	"slices"

	"github.com/primakv/primakv/internal/wire"
)

// MaxChecksumCount exceeds the length of a fork, which is uncommitted: a leader's proposal window and a few control entries.
const MaxChecksumCount = 16

var entryChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeEntryChecksum returns the checksum by which logs compare the content of an entry.
func ComputeEntryChecksum(entryType int32, data []byte) uint32 {
	return crc32.Update(uint32(entryType), entryChecksumTable, data)
}

// findChecksum reports false unless the entry at index has term, and is in the log or was recently truncated.
func (s *Store) findChecksum(index, term uint64) (checksum uint32, isFound bool) {
	if index > s.BaseIndex && index <= s.GetLastIndex() {
		return s.Locate(index).checksum, s.Locate(index).term == term
	}
	for _, known := range []*wire.EntryChecksums{s.baseChecksums, s.Checkpoint.Checksums} {
		if offset := index - known.GetFirstIndex(); known.GetTerm() == term && offset < uint64(len(known.GetValues())) {
			return known.Values[offset], true
		}
	}
	return 0, false
}

// ListChecksums describes the entry at lastIndex and its predecessors of the same term. It returns nil if that entry is unknown.
func (s *Store) ListChecksums(lastIndex uint64) *wire.EntryChecksums {
	checksums := &wire.EntryChecksums{Term: s.GetTermAt(lastIndex), FirstIndex: lastIndex + 1}
	for range MaxChecksumCount {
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

// IsForkedAt reports whether the log has an uncommitted entry of term at index whose content does not have checksum.
func (s *Store) IsForkedAt(index, term uint64, checksum uint32) bool {
	return index > s.Commit && index <= s.GetLastIndex() && s.GetTermAt(index) == term && s.Locate(index).checksum != checksum
}

// FindIndexBeforeFork returns the last index of the longest prefix of the log that does not contradict checksums, which may be nil.
func (s *Store) FindIndexBeforeFork(checksums *wire.EntryChecksums) uint64 {
	for offset, checksum := range checksums.GetValues() {
		if index := checksums.FirstIndex + uint64(offset); s.IsForkedAt(index, checksums.Term, checksum) {
			return index - 1
		}
	}
	return s.GetLastIndex()
}
