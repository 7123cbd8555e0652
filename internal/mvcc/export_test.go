package mvcc

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
)

// copySource is a checkpoint that is valid for the records whose version in a ChangeMap is at most version.
type copySource struct {
	exporter *Exporter
	version  uint64
}

// newExportMachine returns a machine after random operations, and its engine.
func newExportMachine(t *rapid.T) (*machine, *engine.Memory) {
	storage := engine.NewMemory()
	m := &machine{
		t: t, model: newModel(), random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), space: storage.Space(1), now: 1,
		budget:   NewBudget(rapid.SampledFrom([]int64{0, 32 << 10, 64 << 20}).Draw(t, "limit")),
		keyCount: rapid.SampledFrom([]int{30, 3000}).Draw(t, "keyCount"),
	}
	m.store, _ = Open(m.space, m.budget)
	m.mix(rapid.IntRange(1, 2000).Draw(t, "count"))
	m.completeCheckpoint()
	return m, storage
}

// completeCheckpoint stores all operations so far.
func (m *machine) completeCheckpoint() {
	for range len(m.checkpointSteps) + 3 {
		m.advanceCheckpoint()
	}
}

// buildReplica returns an engine with the contents of m, from writes in another order and with other checkpoints.
func (m *machine) buildReplica() *engine.Memory {
	storage := engine.NewMemory()
	store, _ := Open(storage.Space(1), NewBudget(16<<10))
	for _, key := range m.model.listKeys(nil, nil) {
		for _, write := range m.model.writes[key] {
			switch {
			case write.isDelta:
				store.Add([]byte(key), write.delta, write.commitTS)
			case write.value != nil:
				store.Put([]byte(key), write.value, write.commitTS)
			default:
				store.Delete([]byte(key), write.commitTS)
			}
			checkpointIfNeeded(store)
		}
	}
	for _, startTS := range slices.Sorted(maps.Keys(m.model.outcomes)) {
		store.PutOutcome(m.model.outcomes[startTS])
	}
	store.SetSafePoint(m.model.safePoint)
	store.DropOutcomes(m.model.secondaryBelow, m.model.primaryBelow)
	write, _ := store.BeginCheckpoint(m.durableState)
	batch := storage.Space(1).NewBatch()
	write(batch)
	batch.Commit()
	return storage
}

// checkCombination imports each page from the first source that has it, and compares the result with the model.
func (m *machine) checkCombination(changes keyspace.ChangeMap, sources ...copySource) {
	m.space = engine.NewMemory().Space(1)
	importer := NewImporter(m.space)
	for cursor := []byte{1}; cursor[0] != 0xff; {
		start := cursor
		for _, source := range sources {
			changed, hasChange := changes.FindChange(start, source.version)
			cursor = source.exporter.Export(start, 1+m.random.IntN(4000), func(key, value []byte) {
				if !hasChange || bytes.Compare(key, changed) < 0 {
					importer.Import(key, value)
				}
			})
			if hasChange && bytes.Compare(changed, cursor) < 0 {
				cursor = changed
			}
			if !bytes.Equal(cursor, start) {
				break
			}
		}
		require.Positive(m.t, bytes.Compare(cursor, start), "no source has the record %q", start)
	}
	importer.Finish()
	m.reopen()
	m.checkContents()
	m.mix(300)
	m.checkContents()
}

func TestRecordsOfDamagedAndIntactReplicaCombine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, storage := newExportMachine(t)
		var storedKeys [][]byte
		engine.ScanIntact(m.space, []byte{1}, []byte{0xff}, func(key, _ []byte) bool {
			storedKeys = append(storedKeys, bytes.Clone(key))
			return true
		})
		first := m.random.IntN(len(storedKeys))
		storage.CorruptRange(1, storedKeys[first], keyspace.Successor(storedKeys[min(first+m.random.IntN(20), len(storedKeys)-1)]))
		m.checkCombination(keyspace.NewChangeMap(0), copySource{exporter: NewExporter(m.space)}, copySource{exporter: NewExporter(m.buildReplica().Space(1))})
	})
}

func TestUnchangedRecordsOfEarlierCheckpointAreCurrent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, storage := newExportMachine(t)
		earlier, changes := storage.Clone(), keyspace.NewChangeMap(0)
		m.store.TakeChanges(func(_, _ []byte) {})
		for range rapid.IntRange(1, 3).Draw(t, "checkpointCount") {
			m.mix(rapid.IntRange(1, 600).Draw(t, "laterCount"))
			m.completeCheckpoint()
			m.store.TakeChanges(func(start, end []byte) { changes.MarkRange(start, end, 1) })
		}
		m.checkCombination(changes, copySource{NewExporter(earlier.Space(1)), 0}, copySource{NewExporter(m.space), 1})
	})
}

func TestWriteCountIncreasesWithEachChangeOfAHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, _ := newExportMachine(t)
		m.store.TakeChanges(func(_, _ []byte) {})
		low, high := GetHistoryRange()
		for range 50 {
			store, previousCount, isChanged := m.store, m.store.GetWriteCount(), false
			m.mix(1)
			store.TakeChanges(func(start, end []byte) {
				isChanged = isChanged || bytes.Compare(start, high) < 0 && bytes.Compare(low, end) < 0
			})
			require.Equal(t, isChanged, store.GetWriteCount() > previousCount)
		}
	})
}
