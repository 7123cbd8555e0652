package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

// formatVersion is the version of wire.ReplicaState, wire.LogRecord and snapshot chunks.
const formatVersion = 1

// stateKey holds the wire.ReplicaState of a space. A space without it is an incomplete snapshot.
const stateKey = "\x00replica"

// Bootstrap durably creates the first voters that clusterMap assigns to nodeID. It must precede the
// first Open, and may be repeated until then. It leaves existing replicas unchanged.
func Bootstrap(storage engine.Engine, nodeID uint32, clusterMap *wire.ClusterMap) {
	for group, placement := range clusterMap.GetGroups() {
		id := engine.NodeSpace + 1 + engine.SpaceID(group)
		if errors.Is(storage.GetDamage(id), engine.ErrMetadataLost) {
			continue // Open drops the space.
		}
		space := storage.Space(id)
		if _, exists := space.Get([]byte(stateKey), nil); exists || !slices.Contains(placement.GetNodeIds(), nodeID) {
			continue
		}
		// No log has entry 1, so a replica that is added later starts from a snapshot.
		state := &wire.ReplicaState{
			FormatVersion: formatVersion, Group: keyspace.GroupID(group), ReplicaId: keyspace.MakeReplicaID(0, nodeID),
			AppliedIndex: 1, AppliedTerm: 1, Term: 1, MapVersion: clusterMap.Version,
		}
		for _, voter := range slices.Sorted(slices.Values(placement.NodeIds)) {
			state.Voters = append(state.Voters, keyspace.MakeReplicaID(0, voter))
		}
		commitState(space.NewBatch(), state)
	}
	storage.Flush()
}

func commitState(batch engine.Batch, state *wire.ReplicaState) {
	batch.Set([]byte(stateKey), mustSucceed(state.MarshalVT()))
	batch.Commit()
}

// ReadState returns the state of the replica in space, or nil if it holds none.
func ReadState(space engine.Space) (*wire.ReplicaState, error) {
	if encoded, found := space.Get([]byte(stateKey), nil); found {
		return decodeState(encoded)
	}
	return nil, nil
}

func decodeState(encoded []byte) (*wire.ReplicaState, error) {
	state := &wire.ReplicaState{}
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	return state, cmp.Or(checkFormatVersion(state.FormatVersion), wire.CheckKnown(state))
}

func checkFormatVersion(version uint32) error {
	if version != formatVersion {
		return fmt.Errorf("format version is %d, but this program supports version %d", version, formatVersion)
	}
	return nil
}

// loadStores returns the stored replicas in ascending order of group, and the highest space ID in
// use. It drops the spaces that a crash left behind and those that have lost their state, unless it returns an error.
func loadStores(config *Config, topology *topology) ([]*store, engine.SpaceID, error) {
	spaces := slices.DeleteFunc(config.Engine.ListSpaces(), func(space engine.SpaceID) bool { return space == engine.NodeSpace })
	storesBySpace, err := loadCheckpoints(config, topology, spaces)
	if err != nil {
		return nil, 0, err
	}
	lastSpace, err := replayLog(config, storesBySpace)
	if err != nil {
		return nil, 0, err
	}
	for _, space := range spaces {
		lastSpace = max(lastSpace, space)
		if storesBySpace[space] == nil {
			config.Engine.DropSpace(space)
		}
	}
	return slices.SortedFunc(maps.Values(storesBySpace), func(a, b *store) int { return cmp.Compare(a.group, b.group) }), lastSpace, nil
}

// loadCheckpoints returns a store for the highest complete space of each group.
func loadCheckpoints(config *Config, topology *topology, spaces []engine.SpaceID) (map[engine.SpaceID]*store, error) {
	storesBySpace := map[engine.SpaceID]*store{}
	isLoaded := map[keyspace.GroupID]bool{}
	for _, space := range slices.Backward(spaces) {
		if damage := config.Engine.GetDamage(space); errors.Is(damage, engine.ErrMetadataLost) {
			if config.MayHoldOnlyCopy || !topology.hasPeersInAllGroups() {
				return nil, damage
			}
			// To the replica's group, whichever it is, this is a lost disk.
			config.Logger.Error("discarding a replica whose state is damaged; its peers rebuild it", "error", damage)
			continue
		}
		state, err := ReadState(config.Engine.Space(space))
		if err != nil {
			return nil, fmt.Errorf("read replica state in space %d: %w", space, err)
		}
		if state == nil {
			continue
		}
		if owner := keyspace.GetNodeID(state.ReplicaId); owner != config.NodeID {
			return nil, fmt.Errorf("replica of group %d in space %d belongs to node %d", state.Group, space, owner)
		}
		if !isLoaded[state.Group] {
			isLoaded[state.Group] = true
			storesBySpace[space] = newStore(config, space, state)
			storesBySpace[space].rebuildTarget = readRebuildTarget(config.Engine.Space(space))
		}
	}
	return storesBySpace, nil
}

// replayLog indexes the retained records and returns the highest space ID that they mention.
func replayLog(config *Config, storesBySpace map[engine.SpaceID]*store) (lastSpace engine.SpaceID, err error) {
	hasGap, storesByLogSpace := map[engine.SpaceID]bool{}, map[engine.SpaceID]*store{}
	prefixes := map[*store]*logPrefix{}
	for _, s := range storesBySpace {
		storesByLogSpace[engine.SpaceID(s.getLogSpace())], prefixes[s] = s, &logPrefix{}
	}
	config.Log.Replay(func(position wal.Position, encoded []byte) {
		if err != nil {
			return
		}
		record := &wire.LogRecord{}
		if cause := cmp.Or(wire.DecodeKnown(record, encoded), checkFormatVersion(record.GetFormatVersion())); cause != nil {
			err = fmt.Errorf("read log record at position %d: %w", position, cause)
			return
		}
		space := engine.SpaceID(record.Space)
		lastSpace = max(lastSpace, space)
		if s := storesByLogSpace[space]; s != nil {
			hasGap[space] = s.replay(record, position, hasGap[space])
			prefixes[s].replay(record, position, s.checkpoint.AppliedIndex)
		}
	})
	for s, prefix := range prefixes {
		prefix.prependTo(s)
	}
	for _, space := range slices.Sorted(maps.Keys(hasGap)) {
		if s := storesByLogSpace[space]; hasGap[space] {
			config.Logger.Warn("log does not continue the checkpoint; the replica will catch up from its peers",
				"group", s.group, "last_index", s.lastIndex())
		}
	}
	return lastSpace, err
}

// replay applies record and reports whether entries are missing before it. A gap is normal if the
// missing entries were released because a later record replaces them. Otherwise the log ends before
// the gap, like a stale copy.
func (s *store) replay(record *wire.LogRecord, position wal.Position, hadGap bool) (hasGap bool) {
	s.recordPosition, s.fence = position, s.fence.Merge(recovery.DecodeFence(record))
	if record.Term > s.term || record.Term == s.term && s.vote == 0 {
		s.term, s.vote = record.Term, record.Vote
	}
	if record.IsAuthor && len(record.Entries) > 0 {
		s.authoredTerm = max(s.authoredTerm, record.Entries[len(record.Entries)-1].Term)
	}
	if s.hasCopiedEntries(record) {
		return hadGap
	}
	if len(record.Entries) == 0 && hadGap || record.FirstIndex > s.lastIndex()+1 {
		return true
	}
	if record.FirstIndex > 0 {
		s.truncateSuffix(max(record.FirstIndex, s.baseIndex+1))
	}
	for _, entry := range decodeEntries(record.FirstIndex, record.Entries) {
		if entry.GetIndex() > s.baseIndex {
			s.locations = append(s.locations, newEntryLocation(entry, position))
		}
	}
	s.commit = min(max(s.commit, record.Commit), s.lastIndex())
	return false
}

// hasPeersInAllGroups reports whether each group should have replicas on several nodes.
func (t *topology) hasPeersInAllGroups() bool {
	return t.isReplicated && !slices.ContainsFunc(t.groups, func(group *wire.Placement) bool { return len(group.GetNodeIds()) < 2 })
}
