package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openEngine(t testing.TB, config PebbleConfig) *Pebble {
	t.Helper()
	engine, err := OpenPebble(config)
	require.NoError(t, err)
	return engine
}

func setKey(space Space, key string) {
	batch := space.NewBatch()
	batch.Set([]byte(key), []byte("value"))
	batch.Commit()
}

func generateKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(4))
	for index := range key {
		key[index] = []byte{0, 1, 0xff}[random.IntN(3)]
	}
	return key
}

func commitRandomBatch(space Space, random *rand.Rand) {
	batch := space.NewBatch()
	for range random.IntN(12) {
		switch choice := random.IntN(20); {
		case choice == 0:
			batch.DeleteRange(generateKey(random), generateKey(random))
		case choice < 5:
			batch.Delete(generateKey(random))
		default:
			batch.Set(generateKey(random), generateKey(random))
		}
	}
	batch.Commit()
}

func traceRandomMoves(iterator Iterator, random *rand.Rand) (trace []string) {
	defer iterator.Close()
	moves := []func() bool{
		iterator.First, iterator.Last, iterator.Next, iterator.Next, iterator.Prev, iterator.Prev,
		func() bool { return iterator.SeekGE(generateKey(random)) },
		func() bool { return iterator.SeekLT(generateKey(random)) },
	}
	for index := random.IntN(2); len(trace) < 20; index = random.IntN(len(moves)) {
		step := fmt.Sprintf("move %d", index)
		if moves[index]() {
			step += fmt.Sprintf(" %x=%x", iterator.Key(), iterator.Value())
		}
		trace = append(trace, step)
	}
	return trace
}

func traceExactSeeks(iterator Iterator, random *rand.Rand) (trace []string) {
	defer iterator.Close()
	for range 10 {
		if iterator.SeekExact(generateKey(random)) {
			trace = append(trace, fmt.Sprintf("%x=%x", iterator.Key(), iterator.Value()))
		}
	}
	return trace
}

func traceRandomOperations(engine Engine, seed uint64) (trace []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 500 {
		id := []SpaceID{NodeSpace, 1, 256, math.MaxUint32}[random.IntN(4)]
		space := engine.Space(id)
		iterator := space.NewIterator(generateKey(random), generateKey(random))
		commitRandomBatch(space, random) // Invisible to iterator.
		switch random.IntN(30) {
		case 0:
			engine.DropSpace(id)
		case 1:
			engine.Flush()
		}
		value, found := space.Get(generateKey(random), []byte("buffer"))
		trace = append(trace, fmt.Sprintf("%x %t %v", value, found, engine.ListSpaces()))
		trace = append(trace, traceRandomMoves(iterator, random)...)
		trace = append(trace, traceExactSeeks(space.NewIterator(nil, nil), random)...)
	}
	return trace
}

func TestMemoryMatchesPebble(t *testing.T) {
	for seed := range uint64(5) {
		engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: vfs.NewMem()})
		require.Equal(t, traceRandomOperations(engine, seed), traceRandomOperations(NewMemory(), seed), "seed %d", seed)
		require.NoError(t, engine.Close())
	}
}

// commitNumberedBatch writes two keys, so that countBatches can check atomicity and order.
func commitNumberedBatch(engine Engine, number, valueSize int) {
	batch := engine.Space(SpaceID(number % 3)).NewBatch()
	batch.Reserve(number % 4 * 1024)
	batch.Set(fmt.Appendf(nil, "a%d", number), make([]byte, valueSize))
	batch.Set(fmt.Appendf(nil, "z%d", number), nil)
	batch.Commit()
}

// countBatches requires that engine holds a prefix of the numbered batches, and returns its length.
func countBatches(t *testing.T, engine Engine, committedCount int) int {
	count := 0
	for number := range committedCount {
		space := engine.Space(SpaceID(number % 3))
		_, hasFirst := space.Get(fmt.Appendf(nil, "a%d", number), nil)
		_, hasLast := space.Get(fmt.Appendf(nil, "z%d", number), nil)
		require.Equal(t, hasFirst, hasLast, "batch %d is partial", number)
		if hasFirst {
			require.Equal(t, number, count, "batch %d is missing", count)
			count++
		}
	}
	return count
}

func TestMemoryCrashKeepsPrefixWithFlushedBatches(t *testing.T) {
	engine := NewMemory()
	for number := range 4 {
		commitNumberedBatch(engine, number, 1)
		if number == 1 {
			engine.Flush()
		}
	}
	clone := engine.Clone()
	engine.DropSpace(0)
	require.Equal(t, 4, countBatches(t, clone, 4))
	random := rand.New(rand.NewPCG(1, 0))
	counts := map[int]bool{}
	for range 50 {
		counts[countBatches(t, clone.Crash(random), 4)] = true
	}
	require.Equal(t, map[int]bool{2: true, 3: true, 4: true}, counts)
}
