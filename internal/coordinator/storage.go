package coordinator

import (
	"sync"

	"github.com/primakv/primakv/internal/wire"
)

// The chunks of a slab start with room for a typical transaction and double up to maxChunkGrowth times that.
const (
	typicalWriteSize      = 512
	typicalConditionCount = 2
	typicalShardCount     = 4
	maxChunkGrowth        = 8
)

// writeStorage is the memory of one transaction's mutations and prewrites, which would otherwise be a
// third of its garbage. See journal/client-cpu.md.
type writeStorage struct {
	bytes          slab[byte]
	mutations      slab[wire.Mutation]
	mutationLists  slab[*wire.Mutation]
	conditions     slab[wire.Condition]
	conditionLists slab[*wire.Condition]
	participants   slab[participant]
}

var freeWriteStorage = sync.Pool{New: func() any {
	return &writeStorage{
		bytes:          slab[byte]{minChunkLength: typicalWriteSize},
		mutations:      slab[wire.Mutation]{minChunkLength: typicalKeyCount},
		mutationLists:  slab[*wire.Mutation]{minChunkLength: typicalKeyCount},
		conditions:     slab[wire.Condition]{minChunkLength: typicalConditionCount},
		conditionLists: slab[*wire.Condition]{minChunkLength: typicalConditionCount},
		participants:   slab[participant]{minChunkLength: typicalShardCount},
	}
}}

func (k *keyTable) getStorage() *writeStorage {
	if k.writes == nil {
		k.writes = freeWriteStorage.Get().(*writeStorage)
	}
	return k.writes
}

// RecycleWrites passes the memory of a committed transaction's writes to a later transaction, and
// empties its read set. It does nothing if a request or an error may still refer to that memory.
func (t *Txn) RecycleWrites() {
	s := t.keys.writes
	if s == nil || !t.canRecycleWrites {
		return
	}
	t.keys, t.ranges, t.queueScans.liveKeys = keyTable{}, nil, nil
	s.bytes.reset()
	s.mutations.reset()
	s.mutationLists.reset()
	s.conditions.reset()
	s.conditionLists.reset()
	s.participants.reset()
	freeWriteStorage.Put(s)
}

// slab allocates slices from chunks, and keeps the latest chunk for reuse.
type slab[T any] struct {
	chunk          []T // Invariant: its unused capacity is zeroed.
	minChunkLength int
}

// allocate returns count zeroed elements without spare capacity.
func (s *slab[T]) allocate(count int) []T {
	if count > cap(s.chunk)-len(s.chunk) {
		maxChunkLength := maxChunkGrowth * s.minChunkLength
		if count > maxChunkLength/2 {
			return make([]T, count)
		}
		s.chunk = make([]T, 0, min(max(2*cap(s.chunk), count, s.minChunkLength), maxChunkLength))
	}
	start, end := len(s.chunk), len(s.chunk)+count
	s.chunk = s.chunk[:end]
	return s.chunk[start:end:end]
}

// reset invalidates all results of allocate.
func (s *slab[T]) reset() {
	clear(s.chunk)
	s.chunk = s.chunk[:0]
}
