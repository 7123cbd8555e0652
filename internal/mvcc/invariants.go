package mvcc

import (
	"bytes"
	"fmt"

	"github.com/primakv/primakv/internal/invariants"
)

// itemsCheckedPerOperation keeps the cost of the checks linear in the number of operations.
const itemsCheckedPerOperation = 16

// maybeCheckInvariants follows each operation that changes the store.
func (s *Store) maybeCheckInvariants() {
	if !invariants.Enabled {
		return
	}
	if s.checkCredit += itemsCheckedPerOperation; s.checkCredit >= s.cache.getItemCount() {
		s.checkCredit = 0
		s.checkInvariants()
	}
}

// checkInvariants recomputes the accounting of the store and verifies its indexes. It panics on a violation.
func (s *Store) checkInvariants() {
	s.cache.checkArena()
	s.cache.checkIndexes()
	s.undo.checkAccounting()
	s.primaryOutcomes.checkAccounting()
	s.secondaryOutcomes.checkAccounting()
	if usage := s.budget.Usage(); s.reportedBytes < 0 || usage < s.reportedBytes || s.budget.storeCount.Load() < 1 {
		panic(fmt.Sprintf("mvcc: the budget has %d bytes of %d stores, but one store has reported %d", usage, s.budget.storeCount.Load(), s.reportedBytes))
	}
}

func checkEqual[T comparable](name string, recorded, expected T) {
	if recorded != expected {
		panic(fmt.Sprintf("mvcc: %s is %v, expected %v", name, recorded, expected))
	}
}

func (a *arena) checkArena() {
	dirtyBytes, itemCount, segmentCount := 0, 0, 1 // ID 0 is unused.
	for _, queue := range a.getQueues() {
		totalBytes, usedBytes, queueDirtyBytes := 0, 0, 0
		for _, member := range queue.segments {
			checkEqual("segment.queue", member.queue, queue)
			checkEqual("the segment of an ID", a.segments[member.id], member)
			totalBytes, usedBytes, queueDirtyBytes = totalBytes+cap(member.data), usedBytes+member.usedBytes, queueDirtyBytes+member.dirtyBytes
			if segmentCount++; !member.isFrozen { // A checkpoint may be changing the statuses.
				itemCount += a.checkSegment(member)
			}
		}
		checkEqual("segmentQueue.bytes", queue.bytes, totalBytes)
		checkEqual("segmentQueue.usedBytes", queue.usedBytes, usedBytes)
		checkEqual("segmentQueue.dirtyBytes", queue.dirtyBytes, queueDirtyBytes)
		dirtyBytes += queueDirtyBytes
	}
	checkEqual("arena.dirtyBytes", a.dirtyBytes, dirtyBytes)
	checkEqual("the segment count", a.getSegmentCount(), segmentCount)
	if !a.hasFrozenSegments {
		checkEqual("the slot count", a.getItemCount(), itemCount)
	}
}

func (a *arena) checkSegment(checked *segment) (itemCount int) {
	usedBytes, dirtyBytes := 0, 0
	for current := range checked.iterateItems() {
		checkEqual("the item of a slot", a.getSlotItem(current.slot), current)
		if usedBytes, itemCount = usedBytes+int(current.size), itemCount+1; current.status == statusDirty {
			dirtyBytes += int(current.size)
		}
	}
	checkEqual("segment.usedBytes", checked.usedBytes, usedBytes)
	checkEqual("segment.dirtyBytes", checked.dirtyBytes, dirtyBytes)
	return itemCount
}

// checkIndexes verifies that both indexes find every item, and that no skip hides one.
func (c *cache) checkIndexes() {
	var previousKey []byte
	position, orderedCount, hashedCount := c.ordered.seekFloor(nil), 1, 0
	for ; position.advance(forward); orderedCount++ {
		current := c.getItemAt(&position)
		key := current.key()
		if bytes.Compare(previousKey, key) >= 0 || c.find(key) != current || c.ordered.seek(key).path != position.path {
			panic(fmt.Sprintf("mvcc: the indexes disagree on key %q, which follows %q", key, previousKey))
		}
		emptySince := max(current.commitTS, position.getGapSince())
		if current.isLive {
			emptySince = never
		}
		for level, element := range position.path[:position.leafLevel+1] {
			if recorded := element.node.emptySince[element.index]; recorded < emptySince {
				panic(fmt.Sprintf("mvcc: emptySince of key %q at level %d is %d, expected at least %d", key, level, recorded, emptySince))
			}
		}
		previousKey = key
	}
	for index := range c.hashed.tables {
		hashedCount += c.hashed.tables[index].count
	}
	checkEqual("the size of the ordered index", orderedCount, c.getItemCount())
	checkEqual("the size of the hash index", hashedCount, c.getItemCount())
	checkEqual("leafPool.leafCount", c.ordered.leaves.leafCount, c.ordered.root.countLeaves())
}

func (n *node) countLeaves() (leafCount int) {
	if n.isLeaf() {
		return 1
	}
	for index := range n.count {
		leafCount += n.getChild(index).countLeaves()
	}
	return leafCount
}

func (u *undoLog) checkAccounting() {
	checkEqual("undoLog.residentBytes", u.residentBytes, sumChunkBytes(u.resident))
	checkEqual("undoLog.unstoredBytes", u.unstoredBytes, sumChunkBytes(u.getUnstored()))
	checkEqual("undoLog.reloadedBytes", u.reloadedBytes, sumChunkBytes(u.reloaded[:]))
}

func (t *outcomeTable) checkAccounting() {
	var expected outcomeTable
	for _, block := range t.blocks {
		expected.accountBlock(block, 1)
	}
	checkEqual("outcomeTable.blockBytes", t.blockBytes, expected.blockBytes)
	checkEqual("outcomeTable.dirtyBytes", t.dirtyBytes, expected.dirtyBytes)
}
