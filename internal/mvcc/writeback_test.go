package mvcc

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// measuredBatch sums the bytes of its operations.
type measuredBatch struct {
	engine.Batch
	size int
}

func (b *measuredBatch) Set(key, value []byte) {
	b.size += len(key) + len(value)
	b.Batch.Set(key, value)
}

func (b *measuredBatch) Delete(key []byte) {
	b.size += len(key)
	b.Batch.Delete(key)
}

func measureCheckpoint(store *Store) (batchSize int) {
	write, end := store.BeginCheckpoint(nil)
	batch := &measuredBatch{Batch: store.space.NewBatch()}
	write(batch)
	batch.Commit()
	end()
	return batch.size
}

func TestCheckpointSizeIsIndependentOfReplacedValues(t *testing.T) {
	const keyCount, valueSize, limit = 1000, 16 << 10, 256 << 10
	makeValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, valueSize) }
	for name, overwrite := range map[string]func(*Store, []byte){
		"delete": func(store *Store, key []byte) { store.Delete(key, 2) },
		"put":    func(store *Store, key []byte) { store.Put(key, []byte("short"), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			store, _ := openStore(limit)
			for index := range keyCount {
				store.Put(formatKey(index), makeValue(index), 1)
			}
			store.SetSafePoint(1)
			store = reopenStore(store)
			store.budget.usage.Add(limit) // Other stores keep the budget exceeded.
			store.budget.storeCount.Add(3)
			for index := range keyCount {
				overwrite(store, formatKey(index))
			}
			require.True(t, store.IsFull())
			for checkpointCount := 0; store.NeedsCheckpoint(); checkpointCount++ {
				require.Less(t, checkpointCount, keyCount, "checkpoints make no progress")
				require.Less(t, measureCheckpoint(store), 2*limit)
			}
			store = reopenStore(store)
			for index := range keyCount {
				require.True(t, bytes.Equal(makeValue(index), store.Get(formatKey(index), 1).Value), "key %d", index)
				require.Less(t, len(store.Get(formatKey(index), 2).Value), valueSize, "key %d", index)
			}
		})
	}
}

func TestCheckpointSizeIsIndependentOfPurgedKeys(t *testing.T) {
	const keyCount, keySize, limit = 2000, 8 << 10, 256 << 10
	store, space := openStore(limit)
	for index := range keyCount {
		store.Put(append(formatKey(index), make([]byte, keySize)...), nil, 1)
	}
	store.SetSafePoint(1)
	store = reopenStore(store)
	for index := range keyCount {
		store.Delete(append(formatKey(index), make([]byte, keySize)...), 2)
		checkpointIfNeeded(store)
	}
	store.SetSafePoint(2)
	for checkpointCount := 0; countKeys(space, dataPrefix) > 0; checkpointCount++ {
		require.Less(t, checkpointCount, keyCount, "checkpoints make no progress")
		require.Less(t, measureCheckpoint(store), minPurgedBytes+2*limit)
	}
}

// damagedSpace fails each read of an entry in [start, end).
type damagedSpace struct {
	engine.Space
	start, end []byte
}

type damagedIterator struct {
	engine.Iterator
	space *damagedSpace
}

func (s *damagedSpace) checkKey(key []byte) {
	if bytes.Compare(s.start, key) <= 0 && bytes.Compare(key, s.end) < 0 {
		panic(&engine.DamageError{Cause: errors.New("checksum mismatch")})
	}
}

func (s *damagedSpace) Get(key, buffer []byte) ([]byte, bool) {
	s.checkKey(key)
	return s.Space.Get(key, buffer)
}

func (s *damagedSpace) NewIterator(start, end []byte) engine.Iterator {
	return damagedIterator{s.Space.NewIterator(start, end), s}
}

func (i damagedIterator) checkMove(found bool) bool {
	if found {
		i.space.checkKey(i.Key())
	}
	return found
}

func (i damagedIterator) First() bool               { return i.checkMove(i.Iterator.First()) }
func (i damagedIterator) Next() bool                { return i.checkMove(i.Iterator.Next()) }
func (i damagedIterator) SeekGE(key []byte) bool    { return i.checkMove(i.Iterator.SeekGE(key)) }
func (i damagedIterator) SeekExact(key []byte) bool { return i.checkMove(i.Iterator.SeekExact(key)) }

// openDamagedStore returns a store whose keys below keyCount are stored at timestamp 1 and unreadable. The next key is intact.
func openDamagedStore(limit int64, keyCount int) (*Store, *damagedSpace) {
	store, intact := openStoreWithStoredKeys(limit, keyCount+1)
	store.Close()
	space := &damagedSpace{intact, makeKey(dataPrefix), appendDataKey(nil, formatKey(keyCount))}
	store, _ = Open(space, store.budget)
	return store, space
}

func TestWritesToUnreadableKeysStopNoCheckpoint(t *testing.T) {
	const keyCount, limit = 2000, 64 << 10
	for name, overwrite := range map[string]func(*Store, []byte){
		"delete": func(store *Store, key []byte) { store.Delete(key, 2) },
		"put":    func(store *Store, key []byte) { store.Put(key, []byte("new"), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			store, space := openDamagedStore(limit, keyCount)
			for index := range keyCount {
				overwrite(store, formatKey(index))
			}
			store = reopenStore(store)
			runCheckpoint(store)
			require.False(t, store.NeedsCheckpoint(), "only a higher safe point releases these items")
			require.True(t, store.Get(formatKey(keyCount), 2).Found)
			require.Error(t, engine.CatchDamage(func() { store.Get(formatKey(0), 1) }), "the replaced version must not look absent")

			store.SetSafePoint(2)
			store = reopenStore(store)
			require.Zero(t, store.cache.dirtyBytes)
			space.end = nil
			for index := range keyCount {
				require.Equal(t, name == "put", store.Get(formatKey(index), 2).Found, "key %d", index)
			}
		})
	}
}

func TestUnreadableTombstonesAndPurgeListsStopNoCheckpoint(t *testing.T) {
	const keyCount = 1000
	for _, prefix := range []byte{dataPrefix, purgePrefix} {
		store, intact := openStoreWithStoredKeys(64<<10, keyCount)
		for index := range keyCount {
			store.Delete(formatKey(index), 2)
		}
		runCheckpoint(store)
		store.Close()
		require.Positive(t, countKeys(intact, purgePrefix))

		store, _ = Open(&damagedSpace{intact, makeKey(prefix), makeKey(prefix + 1)}, store.budget)
		store.SetSafePoint(2)
		store.Put([]byte("other"), nil, 3)
		store = reopenStore(store)
		require.True(t, store.Get([]byte("other"), 3).Found)
	}
}

// Copying a value of 16 KiB to release a tombstone of 80 bytes would stall the store's writes for little gain.
func TestFewPostponedItemsStopNoWrites(t *testing.T) {
	const keyCount, limit = 300, 256 << 10
	store, _ := openStore(limit)
	for index := range keyCount {
		store.Put(formatKey(index), make([]byte, 16<<10), 1)
	}
	store.SetSafePoint(1)
	store = reopenStore(store)
	store.budget.usage.Add(limit) // Other stores keep the budget exceeded.
	store.budget.storeCount.Add(31)
	for index := range keyCount {
		store.Delete(formatKey(index), 2)
	}
	require.True(t, store.IsFull())
	runCheckpoint(store)
	require.False(t, store.IsFull())
	store.Close()
	require.Zero(t, store.budget.postponedBytes.Load())
}
