package mvcc

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/engine"
)

// A store keeps values of undecided transactions for its caller, which can then drop them from memory.

// lockValueOverhead covers the key and the header of a value in a batch.
const lockValueOverhead = 32

type lockValue struct {
	startTS Timestamp
	index   uint32
	value   []byte
}

// lockValueChanges are those that the next checkpoint writes.
type lockValueChanges struct {
	added      []lockValue
	addedBytes int
	removed    []Timestamp
}

// PutLockValue adds the immutable value of the mutation at index of the transaction startTS to the next checkpoint.
func (s *Store) PutLockValue(startTS Timestamp, index uint32, value []byte) {
	s.lockValues.added = append(s.lockValues.added, lockValue{startTS, index, value})
	s.lockValues.addedBytes += lockValueOverhead + len(value)
}

// DeleteLockValues makes the next checkpoint remove what earlier ones have stored for the transaction startTS.
func (s *Store) DeleteLockValues(startTS Timestamp) {
	s.lockValues.removed = append(s.lockValues.removed, startTS)
}

// GetLockValue reads an argument of PutLockValue from the disk. Its checkpoint must have ended.
func (s *Store) GetLockValue(startTS Timestamp, index uint32) []byte {
	value, found := s.space.Get(makeKey(lockValuePrefix, startTS, uint64(index)), nil)
	if !found {
		panic(fmt.Sprintf("mvcc: the checkpoint lacks the value of mutation %d of txn %d", index, startTS))
	}
	return value
}

// visitRanges visits the range of keys of each transaction that has a change.
func (c *lockValueChanges) visitRanges(visit func(start, end []byte)) {
	startTSs := slices.Clone(c.removed)
	for _, added := range c.added {
		startTSs = append(startTSs, added.startTS)
	}
	for _, startTS := range slices.Compact(startTSs) {
		visit(makeKey(lockValuePrefix, startTS), makeKey(lockValuePrefix, startTS+1))
	}
}

func (c *lockValueChanges) write(batch engine.Batch) {
	for _, startTS := range c.removed {
		batch.DeleteRange(makeKey(lockValuePrefix, startTS), makeKey(lockValuePrefix, startTS+1))
	}
	for _, added := range c.added {
		batch.Set(makeKey(lockValuePrefix, added.startTS, uint64(added.index)), added.value)
	}
}
