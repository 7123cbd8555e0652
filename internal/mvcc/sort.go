package mvcc

import (
	"bytes"
	"cmp"
	"slices"
)

// minHeadSortCount is the number of items from which their keys do not stay in the processor's cache.
const minHeadSortCount = 32

type sortEntry struct {
	head uint64
	item *item
}

// sortItems sorts items by key. A comparison of two keys costs two cache misses, so it sorts by 8
// bytes at a time, which it reads once per item.
func sortItems(items []*item) {
	entries := make([]sortEntry, len(items))
	for index, current := range items {
		entries[index].item = current
	}
	sortEntries(entries, 0)
	for index, entry := range entries {
		items[index] = entry.item
	}
}

// sortEntries requires that the keys, if padded with zeros, are equal before offset.
func sortEntries(entries []sortEntry, offset int) {
	if len(entries) < minHeadSortCount || offset >= maxPrefixLength {
		slices.SortFunc(entries, func(a, b sortEntry) int { return bytes.Compare(a.item.key(), b.item.key()) })
		return
	}
	for index, entry := range entries {
		key := entry.item.key()
		entries[index].head = makeHead(key[min(offset, len(key)):])
	}
	slices.SortFunc(entries, func(a, b sortEntry) int { return cmp.Compare(a.head, b.head) })
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && entries[count].head == entries[0].head {
			count++
		}
		sortEntries(entries[:count], offset+8)
		entries = entries[count:]
	}
}
