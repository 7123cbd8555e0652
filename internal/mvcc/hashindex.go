package mvcc

import (
	"bytes"
	"hash/maphash"
)

const (
	// The index is partitioned so that resizing one table does not stall the loop.
	// A small budget has fewer partitions, which would take 8 KiB in each of its stores.
	maxHashPartitionCount  = 256
	budgetPerHashPartition = 2 << 20
	minHashTableSize       = 8
)

// hashIndex maps keys to item addresses. Its random seed affects no result.
type hashIndex struct {
	items  *arena
	seed   maphash.Seed
	tables []hashTable

	prefetchSum uint32 // Never read. It keeps the compiler from removing the loads of prefetch.
}

// hashTable uses linear probing. Invariant: len(entries) is 0 or a power of two above count.
type hashTable struct {
	entries []hashEntry
	count   int
}

// hashEntry is free if its address is 0.
type hashEntry struct {
	hash    uint32
	address itemAddress
}

func (h *hashIndex) locate(key []byte) (*hashTable, uint32) {
	hash := maphash.Bytes(h.seed, key)
	return &h.tables[hash>>32*uint64(len(h.tables))>>32], uint32(hash)
}

// find returns the item of key, or nil.
func (h *hashIndex) find(key []byte) *item {
	table, hash := h.locate(key)
	if table.count == 0 {
		return nil
	}
	mask := uint32(len(table.entries) - 1)
	for index := hash & mask; table.entries[index].address != 0; index = (index + 1) & mask {
		if entry := table.entries[index]; entry.hash == hash {
			if candidate := h.items.getItem(entry.address); bytes.Equal(candidate.key(), key) {
				return candidate
			}
		}
	}
	return nil
}

func (h *hashIndex) insert(key []byte, address itemAddress) {
	table, hash := h.locate(key)
	if table.count++; table.count*4 > len(table.entries)*3 {
		table.resize(max(2*len(table.entries), minHashTableSize))
	}
	table.entries[table.probe(hash, 0)] = hashEntry{hash, address}
}

func (h *hashIndex) move(key []byte, from, to itemAddress) {
	table, hash := h.locate(key)
	table.entries[table.probe(hash, from)].address = to
}

func (h *hashIndex) remove(key []byte, address itemAddress) {
	table, hash := h.locate(key)
	mask := uint32(len(table.entries) - 1)
	free := table.probe(hash, address)
	// Shift back each following entry whose probe sequence passes through the free index.
	for index := (free + 1) & mask; table.entries[index].address != 0; index = (index + 1) & mask {
		if entry := table.entries[index]; (index-entry.hash)&mask >= (index-free)&mask {
			table.entries[free], free = entry, index
		}
	}
	table.entries[free] = hashEntry{}
	if table.count--; table.count*8 < len(table.entries) && len(table.entries) > minHashTableSize {
		table.resize(len(table.entries) / 2)
	}
}

// probe returns the first index in the probe sequence of hash that holds address.
func (t *hashTable) probe(hash uint32, address itemAddress) uint32 {
	mask := uint32(len(t.entries) - 1)
	index := hash & mask
	for t.entries[index].address != address {
		index = (index + 1) & mask
	}
	return index
}

func (t *hashTable) resize(size int) {
	previous := t.entries
	t.entries = make([]hashEntry, size)
	for _, entry := range previous {
		if entry.address != 0 {
			t.entries[t.probe(entry.hash, 0)] = entry
		}
	}
}
