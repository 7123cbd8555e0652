package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// TestStoreMatchesModel compares random operations with the model. rapid selects the configuration
// and the kinds of operation. A seeded generator expands each into a burst, which reaches the sizes
// at which nodes split and segments are evicted.
func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{
			t:        t,
			model:    newModel(),
			random:   rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			space:    engine.NewMemory().Space(1),
			budget:   NewBudget(rapid.SampledFrom([]int64{0, 4 << 10, 32 << 10, 256 << 10, 64 << 20}).Draw(t, "limit")),
			keyCount: rapid.SampledFrom([]int{2, 30, 400, 3000}).Draw(t, "keyCount"),
			now:      1,
		}
		if rapid.Bool().Draw(t, "isDiskFull") {
			m.budget.GetDiskSpace = func() *wire.DiskSpace { return &wire.DiskSpace{FreeBytes: 1 << 30, ReserveBytes: 2 << 30} }
		}
		m.durable = m.model.clone()
		m.store, _ = Open(m.space, m.budget)
		operations := map[string]func(){
			"put": m.put, "delete": m.delete, "add": m.add, "get": m.get, "preload": m.advancePreload, "scan": m.scan, "findChange": m.findChange,
			"putOutcome": m.putOutcome, "getOutcome": m.getOutcome,
		}
		actions := map[string]func(*rapid.T){
			"checkpoint": func(*rapid.T) { m.advanceCheckpoint() },
			"reopen":     func(*rapid.T) { m.reopen() },
			"collect":    func(*rapid.T) { m.collect() },
			"mix":        func(t *rapid.T) { m.mix(rapid.IntRange(1, 1500).Draw(t, "count")) },
			"":           func(*rapid.T) { checkInvariants(m.t, m.store) },
		}
		for name, operation := range operations {
			actions[name] = func(t *rapid.T) {
				for range rapid.IntRange(1, 150).Draw(t, "count") {
					operation()
				}
			}
		}
		t.Repeat(actions)
		m.checkContents()
		m.reopen()
		m.checkContents()
		m.store.Close()
		require.Zero(t, m.budget.Usage())
	})
}

type machine struct {
	t        *rapid.T
	random   *rand.Rand
	keyCount int
	lastKey  int
	now      Timestamp
	history  []Timestamp // The values of now above the safe point.

	space  engine.Space
	budget *Budget
	store  *Store
	model  *model

	durable         *model // As of the last committed checkpoint.
	durableState    []byte
	checkpointSteps []func() // The remaining steps of the checkpoint in progress.
	preloadSteps    []func() // Likewise.
}

func (m *machine) mix(count int) {
	operations := []func(){m.put, m.put, m.put, m.delete, m.delete, m.add, m.add, m.get, m.advancePreload, m.putOutcome, m.getOutcome}
	rareOperations := []func(){m.scan, m.scan, m.findChange, m.advanceCheckpoint, m.advanceCheckpoint, m.collect}
	for range count {
		if m.random.IntN(20) == 0 {
			rareOperations[m.random.IntN(len(rareOperations))]()
		} else {
			operations[m.random.IntN(len(operations))]()
		}
	}
}

func (m *machine) tick() Timestamp {
	if m.now += 1 + m.random.Uint64N(3); m.random.IntN(500) == 0 {
		m.now += 1 << 32
	}
	m.history = append(m.history, m.now)
	return m.now
}

// drawKey returns keys that repeat, ascend, share long prefixes and are each other's successors.
func (m *machine) drawKey() []byte {
	switch m.random.IntN(4) {
	case 0:
		m.lastKey = m.random.IntN(m.keyCount)
	case 1, 2:
		m.lastKey = (m.lastKey + 1) % m.keyCount
	}
	if m.lastKey < 2 {
		return make([]byte, m.lastKey+1)
	}
	queue := m.lastKey / 200
	key := fmt.Appendf(nil, "%d%s%04d", queue, bytes.Repeat([]byte{0xff}, queue%3*35), m.lastKey/2)
	return append(key, make([]byte, m.lastKey%2)...)
}

func (m *machine) drawRange() (start, end []byte) {
	drawBound := func() []byte {
		switch key := m.drawKey(); m.random.IntN(8) {
		case 0:
			return nil
		case 1:
			return keyspace.Successor(key)
		case 2:
			return key[:m.random.IntN(len(key))]
		default:
			return key
		}
	}
	start = drawBound()
	m.lastKey = (m.lastKey + m.random.IntN(100)) % m.keyCount
	return start, drawBound()
}

func (m *machine) drawReadTS() Timestamp {
	switch choice := m.random.IntN(8); {
	case choice == 0:
		return math.MaxUint64
	case choice == 1 || len(m.history) == 0:
		return m.model.safePoint
	case choice == 2:
		return m.history[max(len(m.history)-1-m.random.IntN(10), 0)]
	}
	return m.history[m.random.IntN(len(m.history))] - m.random.Uint64N(2)
}

func (m *machine) record(key []byte, write modelWrite) {
	m.model.writes[string(key)] = append(m.model.writes[string(key)], write)
}

func (m *machine) put() {
	key, ts := m.drawKey(), m.tick()
	length := []int{0, 8, 8, m.random.IntN(40), m.random.IntN(400)}[m.random.IntN(5)]
	if m.random.IntN(1000) == 0 {
		length = maxFillBytes
	} else if m.budget.GetDiskSpace() != nil && length > 100 {
		length += MinEvictedValueSize
	}
	value := make([]byte, length)
	copy(value, fmt.Sprint(m.random.Uint64()))
	m.record(key, modelWrite{commitTS: ts, value: bytes.Clone(value)})
	m.store.Put(key, value, ts)
	clear(key)
	clear(value)
}

func (m *machine) delete() {
	key, ts := m.drawKey(), m.tick()
	m.record(key, modelWrite{commitTS: ts})
	m.store.Delete(key, ts)
}

func (m *machine) add() {
	key, ts, delta := m.drawKey(), m.tick(), int64(m.random.Uint64())
	if m.random.IntN(2) == 0 {
		key = []byte("counter")
	}
	if m.random.IntN(3) == 0 {
		ts -= min(ts-m.model.getMinDeltaTS(string(key)), m.random.Uint64N(1<<m.random.IntN(10)))
	}
	m.record(key, modelWrite{commitTS: ts, isDelta: true, delta: delta})
	m.store.Add(key, delta, ts)
}

func (m *machine) get() {
	key, ts := m.drawKey(), m.drawReadTS()
	if m.random.IntN(8) == 0 {
		key = []byte("counter")
	}
	if m.random.IntN(2) == 0 {
		require.Equal(m.t, m.model.get(string(key), ts).Changed, m.store.ChangedSince(key, ts), "key %q at %d", key, ts)
	} else {
		m.checkGet(key, ts)
	}
}

func (m *machine) checkGet(key []byte, ts Timestamp) {
	expected, actual := m.model.get(string(key), ts), m.store.Get(key, ts)
	if actual.Found != expected.Found || actual.Changed != expected.Changed || !bytes.Equal(actual.Value, expected.Value) {
		m.t.Fatalf("Get(%q, %d) = %v, expected %v", key, ts, actual, expected)
	}
}

// advancePreload takes one step, so that other operations run between the steps of a preload.
func (m *machine) advancePreload() {
	if len(m.preloadSteps) > 0 {
		m.preloadSteps[0]()
		m.preloadSteps = m.preloadSteps[1:]
		return
	}
	options := m.drawScanOptions()
	keys := [][]byte{m.drawKey(), m.drawKey(), []byte("counter")}
	preload := m.store.PlanPreload(keys, options.TS)
	if m.random.IntN(4) == 0 {
		preload = m.store.Scan(options, func(_, _ []byte) bool { return true }).Preload
	}
	read := func() {
		if options.TS >= m.model.safePoint {
			for _, key := range keys {
				m.checkGet(key, options.TS)
			}
			if preload.fill != nil {
				m.checkScan(options, 16)
			}
		}
	}
	if preload != nil {
		m.preloadSteps = []func(){func() { preload.readAllParts(1 + m.random.IntN(400)) }, func() { preload.Use(read) }}
	}
}

func (m *machine) drawScanOptions() ScanOptions {
	options := ScanOptions{ExpectedCount: m.random.IntN(2) * m.random.IntN(3*minBulkKeys), TS: m.drawReadTS(), Reverse: m.random.IntN(2) == 0, SkipChanged: m.random.IntN(4) == 0}
	options.Start, options.End = m.drawRange()
	return options
}

func (m *machine) scan() { m.checkScan(m.drawScanOptions(), 1<<m.random.IntN(8)) }

func (m *machine) checkScan(options ScanOptions, limit int) {
	actual, _ := scanPairs(m.store, options, limit)
	if expected := m.model.scan(options, limit); !slices.Equal(expected, actual) {
		require.Equal(m.t, expected, actual, "%+v", options)
	}
}

func (m *machine) findChange() {
	start, end := m.drawRange()
	ts := m.drawReadTS()
	changed := slices.DeleteFunc(m.model.listKeys(start, end), func(key string) bool { return !m.model.get(key, ts).Changed })
	key, found := findChange(m.store, start, end, ts)
	if found != (len(changed) > 0) || found && !slices.Contains(changed, string(key)) {
		m.t.Fatalf("FindChange(%q, %q, %d) = %q, %t, expected one of %q", start, end, ts, key, found, changed)
	}
}

func (m *machine) drawStartTS() Timestamp {
	return m.now - min(m.now, m.random.Uint64N(1<<m.random.IntN(13)))
}

func (m *machine) putOutcome() {
	m.tick()
	outcome := Outcome{StartTS: m.drawStartTS(), IsPrimary: m.random.IntN(2) == 0, PrimaryHash: m.random.Uint64(), Digest: m.random.Uint64()}
	if _, exists := m.model.outcomes[outcome.StartTS]; exists {
		return
	}
	if outcome.Committed = m.random.IntN(2) == 0; outcome.Committed {
		outcome.CommitTS = m.tick()
	}
	for range m.random.IntN(12) {
		outcome.Participants = append(outcome.Participants, m.random.Uint32()>>m.random.IntN(32))
	}
	m.model.outcomes[outcome.StartTS] = outcome
	m.store.PutOutcome(outcome)
}

func (m *machine) getOutcome() { m.checkOutcome(m.drawStartTS()) }

func (m *machine) checkOutcome(startTS Timestamp) {
	expected, isExpected := m.model.getOutcome(startTS)
	actual, found := m.store.GetOutcome(startTS)
	require.Equal(m.t, isExpected, found, "StartTS %d", startTS)
	if found {
		require.Equal(m.t, expected, actual)
	}
}

// collect raises the safe point and the bounds of the outcomes.
func (m *machine) collect() {
	if len(m.history) > 0 {
		index := m.random.IntN(len(m.history)) >> m.random.IntN(4)
		m.model.safePoint, m.history = m.history[index], m.history[index+1:]
	}
	m.model.secondaryBelow = max(m.model.secondaryBelow, min(m.drawStartTS(), m.model.safePoint))
	m.model.primaryBelow = max(m.model.primaryBelow, m.model.secondaryBelow-min(m.model.secondaryBelow, m.random.Uint64N(4000)))
	m.store.SetSafePoint(m.model.safePoint)
	m.store.DropOutcomes(m.model.secondaryBelow, m.model.primaryBelow)
}

// advanceCheckpoint begins, commits or ends a checkpoint. Its write function runs concurrently
// with the operations before the commit, or after all of them.
func (m *machine) advanceCheckpoint() {
	if len(m.checkpointSteps) > 0 {
		m.checkpointSteps[0]()
		m.checkpointSteps = m.checkpointSteps[1:]
		return
	}
	state, captured := fmt.Append(nil, m.now), m.model.clone()
	m.store.allowsStateParts = m.now%4 != 0 // Data keys with and without a chainStart must mix.
	write, end := m.store.BeginCheckpoint(state)
	batch := m.space.NewBatch()
	waitForWrite := func() { write(batch) }
	if m.random.IntN(2) == 0 {
		done := make(chan struct{})
		go func() {
			defer close(done)
			write(batch)
		}()
		waitForWrite = func() { <-done }
	}
	commit := func() {
		waitForWrite()
		batch.Commit()
		m.durable, m.durableState = captured, state
	}
	m.checkpointSteps = []func(){commit, end}
}

// reopen simulates a restart, which loses everything after the last committed checkpoint.
func (m *machine) reopen() {
	m.preloadSteps = nil
	m.store.Close()
	m.checkpointSteps = nil
	var state []byte
	m.store, state = Open(m.space, m.budget)
	require.Equal(m.t, m.durableState, state)
	m.model = m.durable.clone()
	m.store.SetSafePoint(m.model.safePoint)
	m.store.DropOutcomes(m.model.secondaryBelow, m.model.primaryBelow)
	m.history = nil
	for _, key := range m.model.listKeys(nil, nil) {
		for _, write := range m.model.writes[key] {
			if write.commitTS > m.model.safePoint {
				m.history = append(m.history, write.commitTS)
			}
		}
	}
	slices.Sort(m.history)
	m.history = slices.Compact(m.history)
}

func (m *machine) checkContents() {
	for _, ts := range []Timestamp{m.model.safePoint, m.drawReadTS(), math.MaxUint64} {
		m.checkScan(ScanOptions{TS: ts, Reverse: m.random.IntN(2) == 0}, math.MaxInt)
	}
	for startTS := range m.model.outcomes {
		m.checkOutcome(startTS)
	}
}

func checkInvariants(t require.TestingT, store *Store) {
	store.checkInvariants()
	if store.IsFull() && !store.isCheckpointing {
		require.True(t, store.NeedsCheckpoint())
	}
}
