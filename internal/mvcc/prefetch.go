package mvcc

import (
	"slices"
	"unsafe"

	"github.com/primakv/primakv/internal/prefetch"
)

const (
	// prefetchWidth is about the number of cache misses that a processor can have outstanding.
	prefetchWidth = 32
	cacheLineSize = 64
	// maxPrefetchedBytes is where the hardware's sequential prefetcher takes over.
	maxPrefetchedBytes = 8 * cacheLineSize
)

// Prefetch brings the cached items of keys into the processor's cache and changes nothing. A lookup
// is a chain of four dependent loads. Taking each step for many keys at once overlaps their misses.
// The first writeCount keys are about to be written, which needs the ordered index for a new key.
func (s *Store) Prefetch(keys [][]byte, writeCount int) {
	s.secondaryOutcomes.prefetchEnd()
	s.primaryOutcomes.prefetchEnd()
	if writeCount > 0 {
		s.undo.prefetchEnd(writeCount)
	}
	for chunk := range slices.Chunk(keys, prefetchWidth) {
		addresses := s.cache.hashed.prefetch(chunk)
		newKeys := make([][]byte, 0, prefetchWidth)
		for index, key := range chunk[:min(len(chunk), writeCount)] {
			if addresses[index] == 0 {
				newKeys = append(newKeys, key)
			}
		}
		s.cache.ordered.prefetch(newKeys)
		writeCount = max(writeCount-len(chunk), 0)
	}
}

// prefetch returns the probable address of each key, or 0 if it is not cached.
func (h *hashIndex) prefetch(keys [][]byte) (addresses [prefetchWidth]itemAddress) {
	var (
		tables [prefetchWidth]*hashTable
		hashes [prefetchWidth]uint32
		items  [prefetchWidth]*item
		sum    uint32
	)
	for index, key := range keys {
		tables[index], hashes[index] = h.locate(key)
	}
	for index, table := range tables[:len(keys)] {
		if table.count > 0 {
			sum += table.entries[hashes[index]&uint32(len(table.entries)-1)].hash
		}
	}
	for index, table := range tables[:len(keys)] {
		addresses[index] = table.findFirst(hashes[index])
	}
	itemCount := 0
	for _, address := range addresses[:len(keys)] {
		if address != 0 {
			items[itemCount] = h.items.getItem(address)
			sum += items[itemCount].size
			itemCount++
		}
	}
	for _, found := range items[:itemCount] {
		data := found.bytes()[itemHeaderSize:]
		for offset := min(len(data), maxPrefetchedBytes) - 1; offset >= 0; offset -= cacheLineSize {
			sum += uint32(data[offset])
		}
	}
	h.prefetchSum = sum
	return addresses
}

// findFirst returns the address of the first entry with hash, or 0.
func (t *hashTable) findFirst(hash uint32) itemAddress {
	if t.count == 0 {
		return 0
	}
	mask := uint32(len(t.entries) - 1)
	index := hash & mask
	for t.entries[index].address != 0 && t.entries[index].hash != hash {
		index = (index + 1) & mask
	}
	return t.entries[index].address
}

func (t *hashTable) prefetchEntry(hash uint32) {
	if t.count > 0 {
		prefetch.Range(unsafe.Pointer(&t.entries[hash&uint32(len(t.entries)-1)]), 1)
	}
}

func (s *segment) prefetch() { prefetch.Range(unsafe.Pointer(unsafe.SliceData(s.data)), len(s.data)) }

// prefetchItems loads the headers of items, and then their keys and values.
func prefetchItems(items []*item) {
	for _, current := range items {
		prefetch.Object(current)
	}
	for _, current := range items {
		prefetch.Bytes(current.bytes())
	}
}

func (a *arena) prefetchAddress(current *item) {
	prefetch.Range(unsafe.Pointer(&a.addresses[current.slot]), 1)
}

// prefetch loads the paths to the leaves of at most prefetchWidth keys, level by level, and returns the leaves.
func (o *orderedIndex) prefetch(keys [][]byte) (nodes [prefetchWidth]*node) {
	for index := range keys {
		nodes[index] = o.root
	}
	for range o.root.height {
		for index, key := range keys {
			nodes[index] = nodes[index].prefetchChild(o.findFloor(nodes[index], key))
		}
	}
	return nodes
}

// prefetchEnd loads the memory that the next recordCount records will occupy.
func (u *undoLog) prefetchEnd(recordCount int) {
	if len(u.resident) > 0 {
		prefetchAroundEnd(u.resident[len(u.resident)-1].data, 0, min(recordCount, prefetchWidth)*cacheLineSize)
	}
}

// prefetchEnd loads the newest outcomes, which most searches read, and the space after them.
func (t *outcomeTable) prefetchEnd() {
	if len(t.blocks) > 0 {
		last := t.blocks[len(t.blocks)-1]
		prefetchAroundEnd(last.startTSs, 2*cacheLineSize, cacheLineSize)
		prefetchAroundEnd(last.offsets, cacheLineSize, cacheLineSize)
		prefetchAroundEnd(last.records, 0, 2*cacheLineSize)
	}
}

// prefetchAroundEnd loads up to bytesBefore bytes of elements and bytesAfter bytes of unused capacity.
func prefetchAroundEnd[T any](elements []T, bytesBefore, bytesAfter int) {
	if len(elements) > 0 {
		length := len(elements) * int(unsafe.Sizeof(elements[0]))
		bytesBefore = min(max(bytesBefore, 1), length)
		prefetch.Range(unsafe.Add(unsafe.Pointer(&elements[0]), length-bytesBefore), bytesBefore+bytesAfter)
	}
}

// PrefetchScans is like Prefetch for the first entries of forward scans from starts.
func (s *Store) PrefetchScans(starts [][]byte) {
	const entriesPerScan = 4 // Those around both ends of the equal heads, which are typically one queue.
	ordered, starts := &s.cache.ordered, starts[:min(len(starts), prefetchWidth)]
	leaves, slots := ordered.prefetch(starts), make([]slotID, 0, entriesPerScan*prefetchWidth)
	for index, start := range starts {
		leaf := leaves[index]
		low, high := leaf.findEqualHeads(start)
		slots = append(slots, leaf.slots[max(low-1, 0):min(low+1, leaf.count)]...)
		slots = append(slots, leaf.slots[max(high-1, 0):min(high+1, leaf.count)]...)
	}
	s.cache.prefetchSlots(slots)
}

// prefetchSlots loads the headers and the keys of the items of slots.
func (a *arena) prefetchSlots(slots []slotID) {
	for _, slot := range slots {
		prefetch.Object(&a.addresses[slot])
	}
	for _, slot := range slots {
		prefetch.Range(unsafe.Pointer(a.getSlotItem(slot)), itemHeaderSize+cacheLineSize/2)
	}
}
