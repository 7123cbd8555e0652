package engine

import (
	"bytes"

	"github.com/tidwall/btree"
)

// memoryIterator follows Pebble's semantics: it overwrites the slices that it returned when it
// moves, and a step back from beyond either bound returns to the nearest entry.
type memoryIterator struct {
	tree       *btree.BTreeG[memoryEntry]
	start, end []byte
	corruption corruption
	entry      memoryEntry // A copy of the current entry, if isValid.
	isValid    bool
	entryCount int  // Of the moves that found an entry.
	canNext    bool // False once a forward move has passed the last entry.
	canPrev    bool // False once a backward move has passed the first entry.
}

func (i *memoryIterator) CountPassedEntries() int { return i.entryCount }

func (i *memoryIterator) First() bool { return i.SeekGE(i.start) }

func (i *memoryIterator) Last() bool {
	if len(i.end) > 0 {
		return i.SeekLT(i.end)
	}
	last, found := i.tree.Max()
	return i.moveBackward(last, found)
}

func (i *memoryIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.start) < 0 {
		key = i.start
	}
	var next memoryEntry
	found := false
	i.tree.Ascend(memoryEntry{key: key}, func(entry memoryEntry) bool {
		next, found = entry, len(i.end) == 0 || bytes.Compare(entry.key, i.end) < 0
		return false
	})
	i.canNext, i.canPrev = found, true
	return i.setEntry(next, found)
}

func (i *memoryIterator) SeekLT(key []byte) bool {
	if len(i.end) > 0 && bytes.Compare(key, i.end) > 0 {
		key = i.end
	}
	var previous memoryEntry
	found := false
	i.tree.Descend(memoryEntry{key: key}, func(entry memoryEntry) bool {
		previous, found = entry, !bytes.Equal(entry.key, key)
		return !found
	})
	return i.moveBackward(previous, found)
}

func (i *memoryIterator) SeekExact(key []byte) bool {
	return i.setEntry(i.tree.Get(memoryEntry{key: key}))
}

func (i *memoryIterator) Next() bool {
	if i.isValid {
		return i.SeekGE(append(bytes.Clone(i.entry.key), 0))
	}
	i.checkPositioned()
	return i.canNext && i.First()
}

func (i *memoryIterator) Prev() bool {
	if i.isValid {
		return i.SeekLT(i.entry.key)
	}
	i.checkPositioned()
	return i.canPrev && i.Last()
}

func (i *memoryIterator) checkPositioned() {
	if !i.canNext && !i.canPrev {
		panic("engine: Next or Prev on an unpositioned iterator")
	}
}

func (i *memoryIterator) Key() []byte   { return i.entry.key }
func (i *memoryIterator) Value() []byte { return i.entry.value }
func (i *memoryIterator) Close()        { i.setEntry(memoryEntry{}, false) }

func (i *memoryIterator) moveBackward(entry memoryEntry, found bool) bool {
	found = found && bytes.Compare(entry.key, i.start) >= 0
	i.canNext, i.canPrev = true, found
	return i.setEntry(entry, found)
}

func (i *memoryIterator) setEntry(entry memoryEntry, found bool) bool {
	clear(i.entry.key)
	clear(i.entry.value)
	i.entry, i.isValid = memoryEntry{}, found
	if found {
		i.corruption.checkRead(entry.key)
		i.entryCount++
		i.entry = memoryEntry{key: append([]byte{}, entry.key...), value: append([]byte{}, entry.value...)}
	}
	return found
}
