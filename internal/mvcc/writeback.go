package mvcc

import (
	"bytes"
	"slices"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
)

// minPurgedKeys is how many more stored tombstones a checkpoint may remove than it can add.
const minPurgedKeys = 1 << 16

// itemWriter writes the dirty items of a checkpoint, outside the loop.
//
// An item that is likely to change again or to be deleted is deferred: it is packed into a block, which
// costs far less than an engine key, and stays dirty. The other items are written back to their data keys.
type itemWriter struct {
	space            engine.Space
	blockSize        int
	checkpointNumber uint64
	safePoint        Timestamp
	firstUndo        undoAddress // All earlier records have expired.
	deferral         deferralPolicy
	segments         []*segment

	// The results.
	cleanedBytes []int // By index in segments.
	unpurged     purgeBacklog

	stored                  recordReader
	keyBuffer, recordBuffer []byte
}

func (w *itemWriter) write(batch engine.Batch) {
	writtenBack := w.packDeferredItems(batch)
	sortItems(writtenBack)
	w.stored = recordReader{space: w.space}
	defer w.stored.close()
	// The purge comes first, because a later operation on a key overrides an earlier one.
	w.purgeTombstones(batch, minPurgedKeys+len(writtenBack))
	for chunk := range slices.Chunk(writtenBack, prefetchWidth) {
		prefetchItems(chunk)
		for _, current := range chunk {
			w.writeBack(batch, current)
		}
	}
	w.writePurgeLists(batch, writtenBack)
}

// packDeferredItems replaces the deferred blocks, with preference for tombstones and then for new items.
// It marks the other dirty items clean and returns those that change the engine.
func (w *itemWriter) packDeferredItems(batch engine.Batch) (writtenBack []*item) {
	batch.DeleteRange(makeKey(deferredPrefix, w.checkpointNumber-1), makeKey(deferredPrefix, w.checkpointNumber))
	var block []byte
	var blockCount uint64
	flushBlock := func() {
		batch.Set(makeKey(deferredPrefix, w.checkpointNumber, blockCount), block)
		block, blockCount = block[:0], blockCount+1
	}
	w.cleanedBytes = make([]int, len(w.segments))
	for index, frozen := range slices.Backward(w.segments) {
		frozen.prefetch()
		for current := range frozen.iterateItems() {
			switch {
			case current.status == statusClean:
			case w.deferral.tryDefer(current):
				if block = appendDeferredItem(block, current); len(block) >= w.blockSize {
					flushBlock()
				}
			default:
				current.status = statusClean
				w.cleanedBytes[index] += int(current.size)
				if current.mayBeStored || !current.isExpired(w.safePoint) {
					writtenBack = append(writtenBack, current)
				}
			}
		}
	}
	if len(block) > 0 {
		flushBlock()
	}
	return writtenBack
}

func (w *itemWriter) writeBack(batch engine.Batch, current *item) {
	w.keyBuffer = appendDataKey(w.keyBuffer[:0], current.key())
	current.mayBeStored = !current.isExpired(w.safePoint)
	if !current.mayBeStored {
		// Most blind writes create their key, and a failed lookup costs less than a deletion.
		if current.blindWrite == 0 || w.stored.readRecord(w.keyBuffer, current.state()) != nil {
			batch.Delete(w.keyBuffer)
		}
		return
	}
	if needsBase := current.commitTS > w.safePoint && current.blindWrite >= w.firstUndo; needsBase {
		if base := w.stored.readRecord(w.keyBuffer, current.state()); base != nil && decodeKeyState(base).undo < current.blindWrite {
			batch.Set(makeBaseKey(current.blindWrite), base)
		}
	}
	w.recordBuffer = appendKeyState(w.recordBuffer[:0], current.state().trim(w.safePoint))
	batch.Set(w.keyBuffer, w.recordBuffer)
}

// writePurgeLists records which of the written items are stored tombstones. The lists expire with the
// checkpoint's undo run, so the checkpoint that purges them also removes the deleted values.
func (w *itemWriter) writePurgeLists(batch engine.Batch, written []*item) {
	var list []byte
	expiresAt := w.deferral.maxCommitTS
	for index, current := range written {
		if !current.isLive && current.mayBeStored {
			list = appendBytes(list, current.key())
		}
		if len(list) >= w.blockSize || len(list) > 0 && index == len(written)-1 {
			batch.Set(makeKey(purgePrefix, expiresAt, w.checkpointNumber, uint64(index)), list)
			w.unpurged.addList(list, expiresAt)
			list = list[:0]
		}
	}
}

// purgeTombstones deletes the expired tombstones among about keyLimit keys of expired purge lists.
func (w *itemWriter) purgeTombstones(batch engine.Batch, keyLimit int) {
	firstUnpurged := makeKey(purgePrefix)
	for keyLimit > 0 {
		listKey, list := w.readExpiredList(firstUnpurged)
		if listKey == nil {
			break
		}
		for ; len(list) > 0; keyLimit-- {
			w.keyBuffer = appendDataKey(w.keyBuffer[:0], list.readBytes())
			record := w.stored.readRecord(w.keyBuffer, keyState{})
			if record == nil {
				continue
			}
			if state := decodeKeyState(record); !state.isLive && state.commitTS <= w.safePoint {
				batch.Delete(w.keyBuffer)
			}
		}
		batch.Delete(listKey)
		firstUnpurged = keyspace.Successor(listKey)
	}
	w.unpurged.addStoredLists(w.space, firstUnpurged)
}

// readExpiredList returns a copy of the first expired purge list from startKey onward, or nil. Like
// recordReader, it keeps no iterator open for long.
func (w *itemWriter) readExpiredList(startKey []byte) (key []byte, list decoder) {
	lists := w.space.NewIterator(startKey, makeKey(purgePrefix, min(w.safePoint, maxReadTS)+1))
	defer lists.Close()
	if !lists.First() {
		return nil, nil
	}
	return bytes.Clone(lists.Key()), bytes.Clone(lists.Value())
}
