package multiraft

import (
	"slices"
	"sort"

	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// A leader that crashes has not stored the commit index of its last entries. If it is then removed, only the members know which of
// them are committed. Their checkpoints therefore keep the ends of the latest terms, which outlast the truncation of their logs.

const maxTermEndCount = 8

func getLastIndex(checksums *wire.EntryChecksums) uint64 {
	return checksums.FirstIndex + uint64(len(checksums.Values)) - 1
}

// listTermEnds returns the TermEnds of a checkpoint at appliedIndex, which must not precede the current checkpoint.
func (s *store) listTermEnds(appliedIndex uint64) []*wire.EntryChecksums {
	ends := slices.Clone(s.checkpoint.TermEnds)
	for start := s.checkpoint.AppliedIndex; s.termAt(start) != s.termAt(appliedIndex); {
		count := sort.Search(int(appliedIndex-start), func(offset int) bool { return s.termAt(start+uint64(offset)) != s.termAt(start) })
		start += uint64(count)
		if end := s.listChecksums(start - 1); end != nil {
			ends = append(ends, end)
		}
	}
	return ends[max(len(ends)-maxTermEndCount, 0):]
}

// findTermEnd returns the last committed entries of term, or nil if the checkpoint does not have them.
func (s *store) findTermEnd(term uint64) *wire.EntryChecksums {
	for _, end := range s.checkpoint.TermEnds {
		if end.Term == term {
			return end
		}
	}
	return nil
}

// describeCommittedEntry returns the checksums through committed, or nil if they are unknown.
func (s *store) describeCommittedEntry(committed recovery.Position) *wire.EntryChecksums {
	if end := s.findTermEnd(committed.Term); end != nil && getLastIndex(end) == committed.Index {
		return end
	}
	return s.listChecksumsOfTerm(committed.Term, committed.Index)
}
