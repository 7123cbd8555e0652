package coordinator

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

const (
	// typicalKeyCount keys need no allocation beyond their Txn.
	typicalKeyCount = 6
	// maxSliceKeyCount keeps an insertion into the sorted slice cheaper than one into a tree.
	maxSliceKeyCount = 64
)

// keyMap is an ordered map: a sorted slice while it is small, and a B-tree from then on. The zero
// value is empty. It must not be copied.
type keyMap struct {
	tree    *btree.Map[string, keyUse]
	entries []keyEntry // Invariant: empty if tree is not nil.
	storage [typicalKeyCount]keyEntry
}

type keyEntry struct {
	key string
	use keyUse
}

// findIndex returns the index of the first entry at or after key.
func (m *keyMap) findIndex(key string) (index int, exists bool) {
	return slices.BinarySearchFunc(m.entries, key, func(entry keyEntry, key string) int { return strings.Compare(entry.key, key) })
}

func (m *keyMap) get(key []byte) (use keyUse) {
	if m.tree != nil {
		use, _ = m.tree.Get(aliasString(key))
	} else if index, exists := m.findIndex(aliasString(key)); exists {
		use = m.entries[index].use
	}
	return use
}

// set retains key, which must never change.
func (m *keyMap) set(key []byte, use keyUse) {
	entry := keyEntry{aliasString(key), use}
	switch index, exists := m.findIndex(entry.key); {
	case exists:
		m.entries[index] = entry
	case m.tree != nil || len(m.entries) == maxSliceKeyCount:
		m.convertToTree().Set(entry.key, use)
	case m.entries == nil:
		m.entries = append(m.storage[:0], entry)
	default:
		m.entries = slices.Insert(m.entries, index, entry)
	}
}

// iterate yields the entries in key order.
func (m *keyMap) iterate(yield func(string, keyUse) bool) {
	if m.tree != nil {
		m.tree.Scan(yield)
	}
	for _, entry := range m.entries {
		if !yield(entry.key, entry.use) {
			return
		}
	}
}

// mayHaveMutation returns false only if no key of keyRange is written.
func (m *keyMap) mayHaveMutation(keyRange KeyRange) bool {
	return m.tree != nil || slices.ContainsFunc(m.entries, func(entry keyEntry) bool {
		return entry.use.mutation != nil && keyRange.contains(entry.key)
	})
}

func (m *keyMap) convertToTree() *btree.Map[string, keyUse] {
	if m.tree == nil {
		m.tree = &btree.Map[string, keyUse]{}
		for _, entry := range m.entries {
			m.tree.Load(entry.key, entry.use)
		}
		m.entries, m.storage = nil, [typicalKeyCount]keyEntry{}
	}
	return m.tree
}
