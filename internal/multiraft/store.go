package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxReadsPerCall bounds the time for which one call of Entries blocks the loop.
	maxReadsPerCall = 32
	// maxTypesPerCall bounds the size of one result of listEntryTypes.
	maxTypesPerCall = 4096
	// entryOverhead approximates the memory of a cached entry apart from its data.
	entryOverhead = 128
)

// store is the persistent state of one replica: a checkpoint in the engine and an index of its entries in the write-ahead log.
type store struct {
	group keyspace.GroupID
	space engine.SpaceID
	log   wal.Log

	// checkpoint is immutable. Its AppliedIndex is 0 if the replica is empty.
	checkpoint *wire.ReplicaState
	// rebuildTarget is 0 unless the replica has started empty. Its log then lacks what its ID may have acknowledged, until it reaches the target.
	rebuildTarget recovery.Position

	// The hard state. recordPosition is the last record, which holds term, vote and fence.
	term, vote, commit uint64
	fence              recovery.Fence
	recordPosition     wal.Position

	ledTerm uint64 // The last term in which this process has led the group, or 0.
	// authoredTerm is the last term in which any process has appended to this log as a leader, or 0.
	authoredTerm uint64

	// The entry before the first. Invariant: baseIndex <= checkpoint.AppliedIndex <= commit.
	baseIndex, baseTerm uint64
	locations           []entryLocation // Invariant: positions never fall as the index rises.

	baseChecksums *wire.EntryChecksums // Immutable. The last entries through baseIndex, as far as they are known.
	// firstComparableIndex is the lowest index for which listChecksums needs no entry that was released before the start.
	firstComparableIndex uint64

	cache                 []*raftpb.Entry // A suffix of the log. Invariant: it includes the unsynced entries.
	cacheSize, cacheLimit int
	writer                *logWriter // Set once the store has a replica.

	isStartingCampaign bool // Entries returns only types. See replica.startRaftCampaign.
	omitsLargeData     bool // Entries returns large entries without their data. See replica.takeReady.
}

type entryLocation struct {
	term      uint64
	position  wal.Position
	entryType raftpb.EntryType
	dataSize  uint32
	checksum  uint32
}

func (l *entryLocation) isLarge() bool {
	return l.entryType == raftpb.EntryNormal && l.dataSize >= minLargeEntrySize
}

func newEntryLocation(entry *raftpb.Entry, position wal.Position) entryLocation {
	return entryLocation{
		term: entry.GetTerm(), position: position, entryType: entry.GetType(), dataSize: uint32(len(entry.Data)),
		checksum: computeEntryChecksum(int32(entry.GetType()), entry.Data),
	}
}

func newStore(config *Config, space engine.SpaceID, checkpoint *wire.ReplicaState) *store {
	return &store{
		group: checkpoint.Group, space: space, log: config.Log, checkpoint: checkpoint,
		term: checkpoint.Term, vote: checkpoint.Vote, commit: checkpoint.AppliedIndex, fence: recovery.DecodeFence(checkpoint),
		baseIndex: checkpoint.AppliedIndex, baseTerm: checkpoint.AppliedTerm, baseChecksums: checkpoint.Checksums,
		cacheLimit: config.Timing.EntryCacheBytes,
	}
}

// copyHardState sets the fields of state that belong to this replica, and not to the group.
func (s *store) copyHardState(state *wire.ReplicaState) {
	state.Term, state.Vote = s.term, s.vote
	state.FenceTerm, state.FenceIndex, state.NodeFences = s.fence.Term, s.fence.Index, s.fence.NodeFences
}

// withCheckpoint returns the successor of s that has its log and hard state, and checkpoint in space.
func (s *store) withCheckpoint(space engine.SpaceID, checkpoint *wire.ReplicaState) *store {
	successor := *s
	successor.space, successor.checkpoint, successor.commit = space, checkpoint, max(s.commit, checkpoint.AppliedIndex)
	return &successor
}

// getLogSpace returns the space that identifies the replica's log records.
func (s *store) getLogSpace() uint32 { return cmp.Or(s.checkpoint.LogSpace, uint32(s.space)) }

func (s *store) isEmpty() bool { return s.checkpoint.AppliedIndex == 0 }

func (s *store) lastIndex() uint64 { return s.baseIndex + uint64(len(s.locations)) }

func (s *store) firstCachedIndex() uint64 { return s.lastIndex() + 1 - uint64(len(s.cache)) }

func (s *store) lastTerm() uint64 { return s.termAt(s.lastIndex()) }

// termAt returns the term of the entry at index, or 0 if it is outside the log.
func (s *store) termAt(index uint64) uint64 {
	switch {
	case index == s.baseIndex:
		return s.baseTerm
	case index < s.baseIndex || index > s.lastIndex():
		return 0
	}
	return s.locate(index).term
}

func (s *store) locate(index uint64) *entryLocation { return &s.locations[index-s.baseIndex-1] }

// makeRecord returns the record of the hard state and of entries, which may be empty.
func (s *store) makeRecord(entries []*raftpb.Entry) *wire.LogRecord {
	record := &wire.LogRecord{
		FormatVersion: formatVersion, Space: s.getLogSpace(),
		Term: s.term, Vote: s.vote, Commit: s.commit, Entries: encodeEntries(entries),
		FenceTerm: s.fence.Term, FenceIndex: s.fence.Index, NodeFences: s.fence.NodeFences,
	}
	if len(entries) > 0 {
		record.FirstIndex, record.IsAuthor = entries[0].GetIndex(), entries[len(entries)-1].GetTerm() == s.authoredTerm
	}
	return record
}

// append replaces the log from the first of entries onward. The record at position holds them.
func (s *store) append(entries []*raftpb.Entry, position wal.Position) {
	if len(entries) == 0 {
		return
	}
	s.truncateSuffix(entries[0].GetIndex())
	for _, entry := range entries {
		s.locations = append(s.locations, newEntryLocation(entry, position))
		s.cacheSize += measureEntry(entry)
	}
	s.cache = append(s.cache, entries...)
}

// truncateSuffix removes the entries from index onward.
func (s *store) truncateSuffix(index uint64) {
	if index <= s.lastIndex() {
		retainedCount := index - min(index, s.firstCachedIndex())
		for _, entry := range s.cache[retainedCount:] {
			s.cacheSize -= measureEntry(entry)
		}
		s.locations, s.cache = s.locations[:index-s.baseIndex-1], s.cache[:retainedCount]
	}
}

// truncatePrefix removes the checkpointed entries through maxIndex that lie below position.
func (s *store) truncatePrefix(maxIndex uint64, position wal.Position) {
	maxIndex = min(maxIndex, s.checkpoint.AppliedIndex)
	if maxIndex <= s.baseIndex {
		return
	}
	count := sort.Search(int(maxIndex-s.baseIndex), func(offset int) bool { return s.locations[offset].position >= position })
	s.baseChecksums = s.listChecksums(s.baseIndex + uint64(count))
	s.baseTerm = s.termAt(s.baseIndex + uint64(count))
	s.baseIndex += uint64(count)
	s.locations = s.locations[count:]
	if len(s.locations) < count {
		s.locations = slices.Clone(s.locations)
	}
	s.evict(s.baseIndex, 0)
}

// evict drops durable cached entries through maxIndex, oldest first, until at most limit bytes remain.
func (s *store) evict(maxIndex uint64, limit int) {
	for len(s.cache) > 0 && s.cacheSize > limit && s.cache[0].GetIndex() <= maxIndex && !s.isUnsynced(s.cache[0].GetIndex()) {
		s.cacheSize -= measureEntry(s.cache[0])
		s.cache[0] = nil
		s.cache = s.cache[1:]
	}
}

// isUnsynced reports whether the cached entry at index is in the log, and cannot be read from the disk yet.
func (s *store) isUnsynced(index uint64) bool {
	return index > s.baseIndex && s.locate(index).position >= s.writer.durableEnd
}

func measureEntry(entry *raftpb.Entry) int { return len(entry.Data) + entryOverhead }

// measureEntryAt is measureEntry for the complete entry at index.
func (s *store) measureEntryAt(index uint64) int {
	return int(s.locate(index).dataSize) + entryOverhead
}

// findOldestRecord returns the lowest position that holds an entry above index or a hard state that
// the checkpoint lacks, or end if there is none.
func (s *store) findOldestRecord(index uint64, end wal.Position) wal.Position {
	switch {
	case s.isEmpty():
		return end
	case index < s.lastIndex():
		return s.locate(index + 1).position
	case s.term != s.checkpoint.Term || s.vote != s.checkpoint.Vote || !s.fence.IsEqual(recovery.DecodeFence(s.checkpoint)):
		return s.recordPosition
	}
	return end
}

// Entries implements raft.Storage. The entries outside the cache are durable, as wal.Log.Read requires.
func (s *store) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	return s.listEntries(low, high, maxSize, s.readEntries)
}

// listEntries is Entries with read in place of readEntries. The result ends before an index for which read returns nil.
func (s *store) listEntries(low, high, maxSize uint64, read func(index uint64) []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if low <= s.baseIndex {
		return nil, raft.ErrCompacted
	}
	if high > s.lastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	if s.isStartingCampaign {
		return s.listEntryTypes(low, min(high, low+maxTypesPerCall)), nil
	}
	var entries, source []*raftpb.Entry
	var size uint64
	firstCached, readCount := s.firstCachedIndex(), 0
	for index := low; index < high; index++ {
		if size += uint64(s.measureEntryAt(index)); size > maxSize && len(entries) > 0 {
			break
		}
		switch {
		case s.omitsLargeData && s.locate(index).isLarge():
			source = []*raftpb.Entry{{Index: new(index), Term: new(s.termAt(index))}}
		case index >= firstCached:
			source = s.cache[index-firstCached:]
		case len(source) > 1 && s.locate(index).position == s.locate(index-1).position:
			source = source[1:]
		case readCount == maxReadsPerCall:
			return entries, nil
		default:
			if source = read(index); source == nil {
				return entries, nil
			}
			readCount++
		}
		entries = append(entries, source[0])
	}
	return entries, nil
}

// listEntryTypes returns, for each index in [low, high), an entry that has only its type.
func (s *store) listEntryTypes(low, high uint64) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, 0, high-low)
	var entry *raftpb.Entry
	for index := low; index < high; index++ {
		if entryType := s.locate(index).entryType; entry == nil || entry.GetType() != entryType {
			entry = &raftpb.Entry{Type: entryType.Enum()}
		}
		entries = append(entries, entry)
	}
	return entries
}

// readEntries returns the entry at index and those that follow it in its record.
func (s *store) readEntries(index uint64) []*raftpb.Entry {
	return s.decodeRecord(index, s.log.Read(s.locate(index).position))
}

// decodeRecord is readEntries for the record that holds index.
func (s *store) decodeRecord(index uint64, encoded []byte) []*raftpb.Entry {
	position := s.locate(index).position
	record := &wire.LogRecord{}
	err := record.UnmarshalVTUnsafe(encoded)
	if err != nil || record.Space != s.getLogSpace() || index-record.FirstIndex >= uint64(len(record.Entries)) {
		panic(fmt.Sprintf("log record at position %d lacks entry %d of group %d (decoding error: %v)", position, index, s.group, err))
	}
	return decodeEntries(index, record.Entries[index-record.FirstIndex:])
}

// Term implements raft.Storage.
func (s *store) Term(index uint64) (uint64, error) {
	switch {
	case index < s.baseIndex:
		return 0, raft.ErrCompacted
	case index > s.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.termAt(index), nil
}

// LastIndex implements raft.Storage.
func (s *store) LastIndex() (uint64, error) { return s.lastIndex(), nil }

// FirstIndex implements raft.Storage.
func (s *store) FirstIndex() (uint64, error) { return s.baseIndex + 1, nil }

// Snapshot implements raft.Storage. The result only makes Raft emit the MsgSnap that starts a transfer.
func (s *store) Snapshot() (*raftpb.Snapshot, error) {
	metadata := &raftpb.SnapshotMetadata{Index: new(s.checkpoint.AppliedIndex), Term: new(s.checkpoint.AppliedTerm)}
	return &raftpb.Snapshot{Metadata: metadata}, nil
}
