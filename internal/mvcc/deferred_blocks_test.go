package mvcc

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
)

const deferredKeyCount = 300

func makeDeferredValue(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index) }

// storeDeferredItems returns a checkpoint that has deferred all items, and the keys of its blocks.
func storeDeferredItems(t *testing.T) (storage *engine.Memory, blockKeys [][]byte) {
	storage = engine.NewMemory()
	store, _ := Open(storage.Space(1), NewBudget(4<<20))
	for index := range deferredKeyCount {
		store.Put(formatKey(index), makeDeferredValue(index), 2)
	}
	runCheckpoint(store)
	require.Zero(t, countKeys(store.space, dataPrefix))
	engine.ScanIntact(store.space, []byte{deferredPrefix}, []byte{deferredPrefix + 1}, func(key, _ []byte) bool {
		blockKeys = append(blockKeys, bytes.Clone(key))
		return true
	})
	require.Greater(t, len(blockKeys), 8)
	return storage, blockKeys
}

// requireDeferredItems checks that a Store and an Exporter of space have all items of storeDeferredItems.
func requireDeferredItems(t *testing.T, space engine.Space) {
	t.Helper()
	var store *Store
	require.NoError(t, engine.CatchDamage(func() { store, _ = Open(space, NewBudget(ampleLimit)) }))
	for index := range deferredKeyCount {
		version := store.Get(formatKey(index), 2)
		require.True(t, version.Found && bytes.Equal(makeDeferredValue(index), version.Value), "key %d", index)
	}
	recordCount := 0
	NewExporter(space).Export([]byte{historySection}, math.MaxInt, func(_, _ []byte) { recordCount++ })
	require.Equal(t, deferredKeyCount, recordCount)
}

func TestAdjacentDamagedBlocksOfDeferredItemsLoseNoKey(t *testing.T) {
	storage, blockKeys := storeDeferredItems(t)
	for first := range blockKeys {
		for last := first; last < len(blockKeys); last++ {
			storage.CorruptRange(1, blockKeys[first], keyspace.Successor(blockKeys[last]))
			requireDeferredItems(t, storage.Space(1))
		}
	}
}

// Each range includes both copies of a block, or a block and the number of blocks.
func TestUnrecoverableDeferredBlockInterruptsOpen(t *testing.T) {
	storage, blockKeys := storeDeferredItems(t)
	copyKey := append([]byte{deferredCopyPrefix}, blockKeys[1][1:]...)
	for _, damaged := range [][2][]byte{{copyKey, blockKeys[2]}, {copyKey, {deferredPrefix + 1}}, {blockKeys[1], {deferredCountPrefix + 1}}, {blockKeys[1], nil}} {
		storage.CorruptRange(1, damaged[0], damaged[1])
		require.Error(t, engine.CatchDamage(func() { Open(storage.Space(1), NewBudget(ampleLimit)) }), "range %q", damaged)
	}
}
