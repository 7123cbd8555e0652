package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// obsoleteBlockSpace models Pebble, whose iterators read range-deleted entries until a compaction drops them.
type obsoleteBlockSpace struct {
	engine.Space
	obsolete engine.Space
	// ignoresLowerBound models a table block that spans the lower bound of an iterator over deferred blocks.
	ignoresLowerBound bool
}

func (s obsoleteBlockSpace) NewIterator(start, end []byte) engine.Iterator {
	if len(start) > 0 && start[0] == deferredPrefix {
		obsoleteStart := start
		if s.ignoresLowerBound {
			obsoleteStart = start[:1]
		}
		iterator := s.obsolete.NewIterator(obsoleteStart, end)
		defer iterator.Close()
		iterator.Last()
	}
	return s.Space.NewIterator(start, end)
}

func TestDamagedObsoleteDeferredBlockLosesNoKey(t *testing.T) {
	for name, ignoresLowerBound := range map[string]bool{"table block spans the bound": true, "table block precedes the bound": false} {
		t.Run(name, func(t *testing.T) {
			storage, _ := storeDeferredItems(t)
			obsolete := storage.Clone()
			obsolete.CorruptRange(1, makeKey(deferredPrefix), makeKey(deferredPrefix+1))
			store, _ := Open(storage.Space(1), NewBudget(ampleLimit))
			store.SetSafePoint(2)
			runCheckpoint(store)
			require.Zero(t, countKeys(store.space, deferredPrefix))
			space := obsoleteBlockSpace{Space: store.space, obsolete: obsolete.Space(1), ignoresLowerBound: ignoresLowerBound}

			t.Run("Open", func(t *testing.T) {
				var reopened *Store
				require.NoError(t, engine.CatchDamage(func() { reopened, _ = Open(space, NewBudget(ampleLimit)) }))
				for index := range deferredKeyCount {
					version := reopened.Get(formatKey(index), 2)
					require.True(t, version.Found, "key %d", index)
					require.Equal(t, string(makeDeferredValue(index)), string(version.Value), "key %d", index)
				}
			})
			t.Run("Export", func(t *testing.T) {
				recordCount := 0
				NewExporter(space).Export([]byte{historySection}, math.MaxInt, func(_, _ []byte) { recordCount++ })
				require.Equal(t, deferredKeyCount, recordCount)
			})
		})
	}
}

// The added keys stand for obsolete tables, which Pebble drops only if the latest range deletion covers them.
func TestCheckpointDeletesTheDeferredBlocksOfAllEarlierCheckpoints(t *testing.T) {
	storage, _ := storeDeferredItems(t)
	store, _ := Open(storage.Space(1), NewBudget(ampleLimit))
	obsoleteKey := makeDeferredBlockKey(store.checkpointCount, 0)
	runCheckpoint(store)
	batch := store.space.NewBatch()
	obsoleteKey.Set(batch, []byte("obsolete"))
	batch.Commit()
	runCheckpoint(store)
	for _, key := range [][]byte{obsoleteKey.Primary, obsoleteKey.Copy} {
		_, found := store.space.Get(key, nil)
		require.False(t, found, "key %q", key)
	}
}

func TestDamagedDeferredBlockOfAnEarlierVersionInterruptsOpen(t *testing.T) {
	storage, blockKeys := storeDeferredItems(t)
	batch := storage.Space(1).NewBatch()
	batch.DeleteRange(makeKey(deferredCopyPrefix), makeKey(deferredCopyPrefix+1))
	batch.DeleteRange(makeKey(deferredCountPrefix), makeKey(deferredCountPrefix+1))
	batch.Commit()
	for index := range 2 {
		storage.CorruptRange(1, blockKeys[index], blockKeys[index+1])
		require.Error(t, engine.CatchDamage(func() { Open(storage.Space(1), NewBudget(ampleLimit)) }), "block %d", index)
	}
}
