package multiraft

import (
	"slices"

	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

// firstLogIndex follows the checkpoint that Bootstrap creates. Its entry is the empty one of a new leader.
const firstLogIndex = 2

// logPrefix collects, during replay, the retained entries that precede a replica's checkpoint. The replica does not need
// them, but if it is damaged it can send no snapshot, and they are the only means to update a peer that lags.
type logPrefix struct {
	run store // The latest consecutive entries. The first of them is its base.
}

func (p *logPrefix) replay(record *wire.LogRecord, position wal.Position, checkpointIndex uint64) {
	if len(record.Entries) == 0 || record.FirstIndex > checkpointIndex {
		return
	}
	isBeforeRun := record.FirstIndex <= p.run.baseIndex
	if p.run.baseIndex == 0 || isBeforeRun || record.FirstIndex > p.run.lastIndex()+1 {
		p.run = store{baseIndex: record.FirstIndex, baseTerm: record.Entries[0].Term}
	}
	p.run.replay(record, position, false)
}

// prependTo extends the log of s, which starts at its checkpoint, if the entries lead up to that checkpoint.
// By Raft's log matching property, they are then committed.
func (p *logPrefix) prependTo(s *store) {
	if p.run.baseIndex >= s.baseIndex || p.run.termAt(s.baseIndex) != s.baseTerm {
		return
	}
	earlier := p.run.locations[:s.baseIndex-p.run.baseIndex]
	if len(s.locations) > 0 && earlier[len(earlier)-1].position > s.locations[0].position {
		return // An incomplete copy of the log has relocated them.
	}
	if p.run.baseIndex > firstLogIndex {
		s.firstComparableIndex = min(p.run.baseIndex+maxChecksumCount, s.baseIndex)
	}
	s.baseIndex, s.baseTerm, s.locations = p.run.baseIndex, p.run.baseTerm, slices.Concat(earlier, s.locations)
}
