package mvcc

import "slices"

const (
	// prefetchWidth is about the number of cache misses that a processor can have outstanding.
	prefetchWidth = 32
	cacheLineSize = 64
	// maxPrefetchedBytes is where the hardware's sequential prefetcher takes over.
	maxPrefetchedBytes = 8 * cacheLineSize
)

// Prefetch brings the cached items of keys into the processor's cache and changes nothing. A lookup
// is a chain of four dependent loads. Taking each step for many keys at once overlaps their misses.
func (s *Store) Prefetch(keys [][]byte) {
	for chunk := range slices.Chunk(keys, prefetchWidth) {
		s.cache.hashed.prefetch(chunk)
	}
}

func (h *hashIndex) prefetch(keys [][]byte) {
	var (
		tables    [prefetchWidth]*hashTable
		hashes    [prefetchWidth]uint32
		addresses [prefetchWidth]itemAddress
		items     [prefetchWidth]*item
		sum       uint32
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
