package mvcc

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/primakv/primakv/internal/engine"
)

// countingSpace counts the reads of a space.
type countingSpace struct {
	engine.Space
	readCount atomic.Int64 // Of Get and NewIterator calls.
	seekCount atomic.Int64 // Of SeekExact calls.
}

func newCountingSpace() *countingSpace { return &countingSpace{Space: engine.NewMemory().Space(1)} }

func (c *countingSpace) Get(key, buffer []byte) ([]byte, bool) {
	c.readCount.Add(1)
	return c.Space.Get(key, buffer)
}

func (c *countingSpace) NewIterator(start, end []byte) engine.Iterator {
	c.readCount.Add(1)
	return countingIterator{c.Space.NewIterator(start, end), c}
}

type countingIterator struct {
	engine.Iterator
	space *countingSpace
}

func (i countingIterator) SeekExact(key []byte) bool {
	i.space.seekCount.Add(1)
	return i.Iterator.SeekExact(key)
}

func (c *countingSpace) countReads(operation func()) int {
	before := c.readCount.Load()
	operation()
	return int(c.readCount.Load() - before)
}

func countKeys(space engine.Space, prefix byte) (count int) {
	iterator := space.NewIterator([]byte{prefix}, []byte{prefix + 1})
	defer iterator.Close()
	for ok := iterator.First(); ok; ok = iterator.Next() {
		count++
	}
	return count
}

func runCheckpoint(store *Store) {
	write, end := store.BeginCheckpoint([]byte("state"))
	batch := store.space.NewBatch()
	write(batch)
	batch.Commit()
	end()
}

func checkpointIfNeeded(store *Store) {
	if store.NeedsCheckpoint() {
		runCheckpoint(store)
	}
}

// reopenStore returns a store that has the contents of store and an empty cache.
func reopenStore(store *Store) *Store {
	runCheckpoint(store)
	store.Close()
	reopened, _ := Open(store.space, store.budget)
	return reopened
}

// scanPairs returns the first limit pairs of a scan, across its pauses.
func scanPairs(store *Store, options ScanOptions, limit int) (pairs []pair, pauseCount int) {
	bound := &options.Start
	if options.Reverse {
		bound = &options.End
	}
	runBlocking(bound, func() Pause {
		pauseCount++
		return store.Scan(options, func(key, value []byte) bool {
			pairs = append(pairs, pair{string(key), string(value)})
			return len(pairs) < limit
		})
	})
	return pairs, pauseCount - 1
}

// findChange is FindChange across its pauses.
func findChange(store *Store, start, end []byte, ts Timestamp) (key []byte, found bool) {
	runBlocking(&start, func() (pause Pause) {
		key, pause = store.FindChange(start, end, ts)
		return pause
	})
	return key, key != nil
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%09d", index) }

func encodeCounter(total int) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(total)) }
