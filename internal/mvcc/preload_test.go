package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// openColdStore returns a store that has key in its engine only, with the value "old".
func openColdStore(key []byte) (*Store, *countingSpace) {
	store, space := openStore(64 << 10)
	store.Put(key, []byte("old"), 1)
	store.SetSafePoint(1)
	return reopenStore(store), space
}

func TestPreloadedKeysAreReadFromTheEngineOnce(t *testing.T) {
	key, absentKey := []byte("a"), []byte("b")
	store, space := openColdStore(key)
	require.Equal(t, 2, space.countReads(func() {
		preload := store.PlanPreload([][]byte{key, absentKey}, 1)
		preload.ReadEngine(1 << 20)
		preload.FillCache()
		require.Equal(t, "old", string(store.Get(key, 1).Value))
		require.False(t, store.Get(absentKey, 1).Found)
	}))
}

func TestPreloadDoesNotHideALaterWrite(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		key := []byte("a")
		store, _ := openColdStore(key)
		preload := store.PlanPreload([][]byte{key}, 1)
		preload.ReadEngine(1 << 20)

		ts := Timestamp(2)
		store.Put(key, []byte("new"), ts)
		for isEvicted && store.cache.find(key) != nil {
			ts++
			store.Put(formatKey(int(ts)), nil, ts)
			store.SetSafePoint(ts)
			checkpointIfNeeded(store)
		}
		preload.FillCache()
		require.Equal(t, "new", string(store.Get(key, ts).Value), "isEvicted %t", isEvicted)
	}
}
