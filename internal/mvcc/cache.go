package mvcc

import (
	"bytes"
	"hash/maphash"
)

// indexBytesPerItem estimates the memory that the two indexes and the slot table need for a key.
const indexBytesPerItem = 88

// cache holds the latest state of recently used keys, and of all keys that are newer than the
// engine. Updating a cached key normally touches only the hash index and the item.
type cache struct {
	arena
	hashed  hashIndex
	ordered orderedIndex
}

// newCache returns a cache that holds only the empty key and knows nothing about other keys.
func newCache(segmentSize, hashPartitionCount int) *cache {
	c := &cache{arena: newArena(segmentSize)}
	c.hashed = hashIndex{items: &c.arena, seed: maphash.MakeSeed(), tables: make([]hashTable, hashPartitionCount)}
	c.ordered = orderedIndex{items: &c.arena}
	c.ordered.root = c.ordered.newNode(0)
	first := c.allocate(&c.values, c.allocateSlot(), nil, keyState{})
	c.hashed.insert(nil, c.addresses[first.slot])
	position := c.ordered.seek(nil)
	c.ordered.insert(&position, first.slot, never)
	return c
}

func (c *cache) getUsage() int { return c.getTotalBytes() + c.getItemCount()*indexBytesPerItem }

func (c *cache) getUsedBytes() int {
	return c.values.usedBytes + c.tombstones.usedBytes + c.deletions.usedBytes
}

// estimateIndexBytes returns the index memory for itemBytes of items of average size.
func (c *cache) estimateIndexBytes(itemBytes int) int {
	return itemBytes * c.getItemCount() / c.getUsedBytes() * indexBytesPerItem
}

// estimateItemBytes returns the bytes of the items of average size that fit in usage with their index entries.
func (c *cache) estimateItemBytes(usage int) int {
	itemSize := c.getUsedBytes() / c.getItemCount()
	return usage / (itemSize + indexBytesPerItem) * itemSize
}

func (c *cache) find(key []byte) *item { return c.hashed.find(key) }

func (c *cache) getItemAt(position *cursor) *item { return c.getSlotItem(position.getSlot()) }

// mayHideStoredKey reports that the engine may have an earlier state of current.
func (c *cache) mayHideStoredKey(current *item) bool {
	return c.isFrozen(current) || current.status == statusDirty && current.mayBeStored
}

func (c *cache) selectQueue(state keyState, mayBeStored bool) *segmentQueue {
	switch {
	case state.isLive || state.commitTS == 0:
		return &c.values
	case mayBeStored:
		return &c.deletions
	}
	return &c.tombstones
}

// insert caches key at position, which ordered.seek returned for it.
func (c *cache) insert(position *cursor, key []byte, state keyState, status itemStatus, mayBeStored bool) *item {
	inserted := c.allocate(c.selectQueue(state, mayBeStored), c.allocateSlot(), key, state)
	inserted.mayBeStored = mayBeStored
	if status == statusDirty {
		c.markDirty(inserted)
	}
	c.hashed.insert(key, c.addresses[inserted.slot])
	c.ordered.insert(position, inserted.slot, position.getGapSince())
	return inserted
}

// update sets the state of current, which may move, and marks it dirty.
func (c *cache) update(current *item, state keyState) {
	if current.isMarkedEmpty {
		current.isMarkedEmpty = false
		position := c.ordered.seekItem(current)
		position.raiseEmptySince(never)
	}
	isFrozen := c.isFrozen(current)
	if !isFrozen && current.status == statusClean {
		current.blindWrite = 0
	}
	size := getItemSize(current.key(), state.value)
	if !isFrozen && current.isLive && state.isLive && size <= int(current.size) && 2*size > int(current.size) {
		current.setState(state)
	} else {
		// The checkpoint may be storing a frozen item.
		mayBeStored := isFrozen || current.mayBeStored
		current = c.replace(current, c.selectQueue(state, mayBeStored), state)
		current.mayBeStored = mayBeStored
	}
	current.isReferenced = state.isLive
	c.markDirty(current)
}

// replace releases current and returns a clean item with state in its slot.
func (c *cache) replace(current *item, queue *segmentQueue, state keyState) *item {
	address := c.addresses[current.slot]
	created := c.allocate(queue, current.slot, current.key(), state)
	created.blindWrite, created.writeCount = current.blindWrite, current.writeCount
	c.hashed.move(current.key(), address, c.addresses[current.slot])
	c.release(address)
	return created
}

// relocate moves current, which is not frozen, to the newest segment of values.
func (c *cache) relocate(current *item) {
	status := current.status
	moved := c.replace(current, &c.values, current.state())
	moved.mayBeStored, moved.isReferenced, moved.isMarkedEmpty = current.mayBeStored, current.isReferenced, current.isMarkedEmpty
	if status == statusDirty {
		c.markDirty(moved)
	}
}

// remove uncaches current, which is not frozen, and merges the gaps around it. If keepBoundary is
// true and only one of these gaps is known to be empty, it changes nothing and returns false.
func (c *cache) remove(current *item, keepBoundary bool) bool {
	position := c.ordered.seekItem(current)
	previous := position
	previous.advance(backward)
	before, after := previous.getGapSince(), position.getGapSince()
	if keepBoundary && (before == never) != (after == never) {
		return false
	}
	if current.isLive {
		previous.setGapSince(never)
	} else {
		previous.setGapSince(max(before, current.commitTS, after))
	}
	c.ordered.remove(&position)
	address := c.addresses[current.slot]
	c.hashed.remove(current.key(), address)
	c.release(address)
	c.freeSlots = append(c.freeSlots, current.slot)
	return true
}

// seekBelow returns the position of the last entry below end. An empty end means no upper bound.
func (c *cache) seekBelow(end []byte) cursor {
	if len(end) == 0 {
		return c.ordered.seekLast()
	}
	position := c.ordered.seekFloor(end)
	if floor := c.getItemAt(&position); bytes.Equal(floor.key(), end) {
		floor.isReferenced = true
		position.advance(backward)
	}
	return position
}
