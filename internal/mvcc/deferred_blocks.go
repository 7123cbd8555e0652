package mvcc

import (
	"fmt"

	"github.com/primakv/primakv/internal/engine"
)

// A deferred block may hold any key, so no key is readable without all of them. One damaged footer or index makes a whole
// table unreadable, so a checkpoint stores each block in two tables, and their number in a third.

func makeDeferredBlockKey(checkpointNumber, index uint64) engine.DuplicatedKey {
	return engine.DuplicatedKey{
		Primary: makeKey(deferredPrefix, checkpointNumber, index),
		Copy:    makeKey(deferredCopyPrefix, checkpointNumber, index),
	}
}

// deleteDeferredBlocks deletes the blocks of all checkpoints up to checkpointNumber. Pebble merges adjacent range deletions, and
// drops only the tables that precede the oldest of them, so one range per checkpoint would leave obsolete tables in its last level.
func deleteDeferredBlocks(batch engine.Batch, checkpointNumber uint64) {
	for _, prefix := range []byte{deferredCopyPrefix, deferredPrefix, deferredCountPrefix} {
		batch.DeleteRange(makeKey(prefix, 0), makeKey(prefix, checkpointNumber+1))
	}
}

func writeDeferredBlockCount(batch engine.Batch, checkpointNumber, blockCount uint64) {
	if blockCount > 0 {
		batch.Set(makeKey(deferredCountPrefix, checkpointNumber), appendUvarints(nil, blockCount))
	}
}

// readDeferredBlocks visits the blocks of the last checkpoint, in descending order. The engine records any damage.
func readDeferredBlocks(space engine.Space, checkpointNumber uint64, visit func(block decoder)) {
	var visitedCount uint64
	damage := engine.CatchDamage(func() {
		iterator := space.NewIterator(makeKey(deferredPrefix, checkpointNumber), makeKey(deferredPrefix, checkpointNumber+1))
		defer iterator.Close()
		for ok := iterator.Last(); ok; ok = iterator.Prev() {
			visit(iterator.Value())
			visitedCount++
		}
	})
	if damage == nil {
		return
	}
	record, hasCount := space.Get(makeKey(deferredCountPrefix, checkpointNumber), nil)
	if !hasCount {
		if _, hasBlocks := space.Get(makeKey(deferredPrefix, checkpointNumber, 0), nil); hasBlocks {
			panic(damage) // A checkpoint of an earlier version has neither a count nor copies.
		}
		return // The iterator has read a table block that spans its bounds, such as one of an earlier checkpoint.
	}
	input := decoder(record)
	for index := input.readUvarint() - visitedCount; index > 0; index-- {
		block, found := makeDeferredBlockKey(checkpointNumber, index-1).Get(space)
		if !found {
			panic(fmt.Sprintf("mvcc: checkpoint %d lacks its deferred block %d", checkpointNumber, index-1))
		}
		visit(block)
	}
}
