package mvcc

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
)

const longHistoryValueSize = 100 << 10

func makeLongHistoryValue(commitTS Timestamp) []byte {
	return bytes.Repeat([]byte{byte(commitTS)}, longHistoryValueSize)
}

// storeLongHistory returns a checkpoint in which the key "long\x00" has versions at 2 through lastTS, and two keys adjoin it.
func storeLongHistory(lastTS, safePoint Timestamp) engine.Space {
	store, _ := Open(engine.NewMemory().Space(1), NewBudget(1<<20))
	store.Put([]byte("long"), []byte("before"), 2)
	store.Put([]byte("long\x00\x00"), []byte("after"), 2)
	for commitTS := Timestamp(2); commitTS <= lastTS; commitTS++ {
		store.Put([]byte("long\x00"), makeLongHistoryValue(commitTS), commitTS)
		checkpointIfNeeded(store)
	}
	store.SetSafePoint(safePoint)
	runCheckpoint(store)
	return store.space
}

// A source with a higher safe point lacks the oldest writes, so it must be able to continue the history of any other.
func TestPagesOfLongHistoryAreSmallAndCombineAcrossSafePoints(t *testing.T) {
	const lastTS, safePoint = 40, 20
	current, earlier := storeLongHistory(lastTS, safePoint), storeLongHistory(lastTS, 1)
	for switchPage := 2; switchPage < lastTS; switchPage += 3 {
		for _, exporters := range [][]*Exporter{{NewExporter(earlier), NewExporter(current)}, {NewExporter(current), NewExporter(earlier)}} {
			space := engine.NewMemory().Space(1)
			importer := NewImporter(space)
			cursor := NewExporter(current).Export([]byte{headerSection}, math.MaxInt, importer.Import)
			for page := 0; cursor[0] != 0xff; page++ {
				start, pageSize := cursor, 0
				cursor = exporters[min(page/switchPage, 1)].Export(start, 1, func(key, value []byte) {
					pageSize += len(value)
					importer.Import(key, value)
				})
				require.Positive(t, bytes.Compare(cursor, start))
				require.Less(t, pageSize, 3*longHistoryValueSize)
			}
			importer.Finish()
			store, _ := Open(space, NewBudget(ampleLimit))
			for ts := Timestamp(safePoint); ts <= lastTS; ts++ {
				require.True(t, bytes.Equal(makeLongHistoryValue(ts), store.Get([]byte("long\x00"), ts).Value), "the value at %d differs", ts)
			}
			require.Equal(t, "before", string(store.Get([]byte("long"), lastTS).Value))
			require.Equal(t, "after", string(store.Get([]byte("long\x00\x00"), lastTS).Value))
		}
	}
}

func TestImporterWritesLockValuesInBoundedBatches(t *testing.T) {
	const valueCount = 2 * privateBudgetBytes / keyspace.MaxValueSize
	store, _ := Open(engine.NewMemory().Space(1), NewBudget(ampleLimit))
	for startTS := range Timestamp(valueCount) {
		store.PutLockValue(startTS, 0, make([]byte, keyspace.MaxValueSize))
	}
	runCheckpoint(store)
	space := engine.NewMemory().Space(1)
	exporter, importer := NewExporter(store.space), NewImporter(space)
	for cursor := []byte{1}; cursor[0] != 0xff; {
		recordCount := 0
		cursor = exporter.Export(cursor, keyspace.MaxValueSize, func(key, value []byte) {
			recordCount++
			importer.Import(key, value)
		})
		require.LessOrEqual(t, recordCount, 1)
	}
	require.GreaterOrEqual(t, countKeys(space, lockValuePrefix), valueCount/2)
	importer.Finish()
	require.Equal(t, valueCount, countKeys(space, lockValuePrefix))
}

func TestExporterRefusesCheckpointWithUnknownKindOfKey(t *testing.T) {
	for _, prefix := range []byte{1, headerSection, 'k', 'n', 's', 0xfe} {
		space := storeLongHistory(2, 1)
		batch := space.NewBatch()
		batch.Set([]byte{prefix, 1}, nil)
		batch.Commit()
		end := NewExporter(space).Export([]byte{headerSection}, math.MaxInt, func(_, _ []byte) {})
		require.Equal(t, []byte{headerSection}, end, "prefix %q", prefix)
	}
}

func TestSourceThatHasPurgedKeyEndsItsHistoryWithDeletion(t *testing.T) {
	const lastTS = 10
	earlier, current := storeLongHistory(lastTS, 1), storeLongHistory(lastTS, 1)
	for safePoint, space := range map[Timestamp]engine.Space{1: earlier, lastTS + 1: current} {
		store, _ := Open(space, NewBudget(ampleLimit))
		store.Delete([]byte("long\x00"), lastTS+1)
		store.SetSafePoint(safePoint)
		runCheckpoint(store)
	}
	space := engine.NewMemory().Space(1)
	importer, exporter := NewImporter(space), NewExporter(current)
	exporter.Export([]byte{headerSection}, math.MaxInt, importer.Import)
	for cursor := NewExporter(earlier).Export([]byte{historySection}, 3*longHistoryValueSize, importer.Import); cursor[0] != 0xff; {
		cursor = exporter.Export(cursor, math.MaxInt, importer.Import)
	}
	importer.Finish()
	store, _ := Open(space, NewBudget(ampleLimit))
	require.False(t, store.Get([]byte("long\x00"), lastTS+1).Found)
}
