package mvcc

import (
	"fmt"
	"iter"
	"unsafe"
)

// itemAddress is a segment ID and an offset in units of itemAlignment. It is never 0.
type itemAddress uint32

const (
	itemOffsetBits  = 14 // log2(maxSegmentSize / itemAlignment)
	maxSegmentCount = 1 << (32 - itemOffsetBits)
)

// slotID identifies a cached key, whose item may move.
type slotID uint32

// segment is a pointer-free sequence of items. Its memory is never reused, so a checkpoint may
// read it after the store is closed.
type segment struct {
	id          uint32
	queue       *segmentQueue
	data        []byte
	usedBytes   int // Of the items that are not released.
	dirtyBytes  int
	maxCommitTS Timestamp // Over the items as they were allocated.
	isFrozen    bool      // A checkpoint is reading it.
}

func (s *segment) getItem(offset int) *item { return (*item)(unsafe.Pointer(&s.data[offset])) }

// iterateItems yields the items that are not released.
func (s *segment) iterateItems() iter.Seq[*item] {
	return func(yield func(*item) bool) {
		for offset := 0; offset < len(s.data); {
			current := s.getItem(offset)
			offset += int(current.size)
			if current.status != statusReleased && !yield(current) {
				return
			}
		}
	}
}

// segmentQueue holds segments in allocation order.
type segmentQueue struct {
	segments   []*segment
	open       *segment // If not nil, the member that receives new items.
	bytes      int
	usedBytes  int // Of the items that are not released.
	dirtyBytes int
}

func (q *segmentQueue) push(added *segment) {
	q.segments = append(q.segments, added)
	q.bytes += cap(added.data)
}

// getOldest returns nil if the queue is empty or its oldest segment is frozen.
func (q *segmentQueue) getOldest() *segment {
	if len(q.segments) == 0 || q.segments[0].isFrozen {
		return nil
	}
	return q.segments[0]
}

func (q *segmentQueue) pop() *segment {
	oldest := q.segments[0]
	q.segments[0] = nil
	q.segments = q.segments[1:]
	q.bytes -= cap(oldest.data)
	if oldest == q.open {
		q.open = nil
	}
	return oldest
}

// arena allocates items sequentially in segments, and frees only whole segments.
type arena struct {
	segmentSize int
	segments    []*segment // By ID. ID 0 is unused.
	// bases holds the start of each segment's data, which saves a cache miss on every access.
	bases   []unsafe.Pointer
	freeIDs []uint32
	// New tombstones have their own queues, whose segments therefore expire as a whole. Those in
	// deletions may hide a stored key, so they must also stay until a checkpoint has deleted it.
	values, tombstones, deletions segmentQueue

	addresses []itemAddress // By slot.
	freeSlots []slotID

	dirtyBytes int
	// deferredReleases are replaced items of frozen segments.
	deferredReleases  []itemAddress
	hasFrozenSegments bool
}

func newArena(segmentSize int) arena {
	return arena{segmentSize: segmentSize, segments: []*segment{nil}, bases: []unsafe.Pointer{nil}}
}

func (a *arena) isFrozen(current *item) bool {
	return a.hasFrozenSegments && a.getSegment(a.addresses[current.slot]).isFrozen
}

func (a *arena) getSegment(address itemAddress) *segment { return a.segments[address>>itemOffsetBits] }

func (a *arena) getItem(address itemAddress) *item {
	return (*item)(unsafe.Add(a.bases[address>>itemOffsetBits], address&(1<<itemOffsetBits-1)*itemAlignment))
}

func (a *arena) getSlotItem(slot slotID) *item { return a.getItem(a.addresses[slot]) }

func (a *arena) getItemCount() int { return len(a.addresses) - len(a.freeSlots) }

func (a *arena) getSegmentCount() int { return len(a.segments) - len(a.freeIDs) }

func (a *arena) getTotalBytes() int { return a.values.bytes + a.tombstones.bytes + a.deletions.bytes }

func (a *arena) getQueues() []*segmentQueue {
	return []*segmentQueue{&a.values, &a.deletions, &a.tombstones}
}

func (a *arena) allocateSlot() slotID {
	if last := len(a.freeSlots) - 1; last >= 0 {
		slot := a.freeSlots[last]
		a.freeSlots = a.freeSlots[:last]
		return slot
	}
	a.addresses = append(a.addresses, 0)
	return slotID(len(a.addresses) - 1)
}

// allocate creates a clean item in queue and points slot to it.
func (a *arena) allocate(queue *segmentQueue, slot slotID, key []byte, state keyState) *item {
	size := getItemSize(key, state.value)
	target, segmentSize := queue.open, chooseAllocationSize(queue.bytes, a.segmentSize)
	if size > segmentSize/4 {
		target = a.addSegment(queue, size)
	} else if target == nil || size > cap(target.data)-len(target.data) {
		target = a.addSegment(queue, segmentSize)
		queue.open = target
	}
	offset := len(target.data)
	target.data = target.data[:offset+size]
	target.maxCommitTS = max(target.maxCommitTS, state.commitTS)
	target.usedBytes += size
	queue.usedBytes += size
	a.addresses[slot] = itemAddress(target.id<<itemOffsetBits | uint32(offset/itemAlignment))

	created := target.getItem(offset)
	created.slot, created.size, created.keyLength = slot, uint32(size), uint32(len(key))
	copy(created.key(), key)
	created.setState(state)
	return created
}

func (a *arena) addSegment(queue *segmentQueue, size int) *segment {
	if a.getSegmentCount() == maxSegmentCount {
		panic(fmt.Sprintf("all %d segment IDs are in use", maxSegmentCount))
	}
	added := &segment{queue: queue, data: make([]byte, 0, size)}
	if last := len(a.freeIDs) - 1; last >= 0 {
		added.id, a.freeIDs = a.freeIDs[last], a.freeIDs[:last]
	} else {
		added.id = uint32(len(a.segments))
		a.segments, a.bases = append(a.segments, nil), append(a.bases, nil)
	}
	a.segments[added.id], a.bases[added.id] = added, unsafe.Pointer(unsafe.SliceData(added.data))
	queue.push(added)
	return added
}

// freeSegment frees a segment that is in no queue and holds only released items.
func (a *arena) freeSegment(freed *segment) {
	a.segments[freed.id], a.bases[freed.id] = nil, nil
	a.freeIDs = append(a.freeIDs, freed.id)
}

// markDirty requires that the segment of current is not frozen.
func (a *arena) markDirty(current *item) {
	if current.status == statusClean {
		current.status = statusDirty
		a.addDirtyBytes(a.getSegment(a.addresses[current.slot]), int(current.size))
	}
}

func (a *arena) addDirtyBytes(target *segment, delta int) {
	target.dirtyBytes += delta
	target.queue.dirtyBytes += delta
	a.dirtyBytes += delta
}

func (a *arena) release(address itemAddress) {
	owner := a.getSegment(address)
	if owner.isFrozen {
		a.deferredReleases = append(a.deferredReleases, address)
		return
	}
	released := a.getItem(address)
	if released.status == statusDirty {
		a.addDirtyBytes(owner, -int(released.size))
	}
	released.status = statusReleased
	owner.usedBytes -= int(released.size)
	owner.queue.usedBytes -= int(released.size)
}

// freeze freezes and returns the segments that have dirty items: those of values first, and each
// queue's oldest first.
func (a *arena) freeze() []*segment {
	var frozen []*segment
	for _, queue := range a.getQueues() {
		queue.open = nil
		for _, member := range queue.segments {
			if member.dirtyBytes > 0 {
				member.isFrozen = true
				frozen = append(frozen, member)
			}
		}
	}
	a.hasFrozenSegments = true
	return frozen
}

// unfreeze ends a checkpoint that made cleanedBytes[i] of frozen[i] clean.
func (a *arena) unfreeze(frozen []*segment, cleanedBytes []int) {
	for index, member := range frozen {
		member.isFrozen = false
		a.addDirtyBytes(member, -cleanedBytes[index])
	}
	for _, address := range a.deferredReleases {
		a.release(address)
	}
	a.deferredReleases, a.hasFrozenSegments = nil, false
}
