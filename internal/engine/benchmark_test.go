package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkGet reads from 4 million even-numbered keys that are larger than the block cache.
func BenchmarkGet(b *testing.B) {
	const spaceCount, keysPerSpace, passCount = 16, 250_000, 25
	engine := openEngine(b, PebbleConfig{Directory: b.TempDir(), MemoryLimit: 128 * mebibyte})
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "job/%012d", number) }
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, 100)
	for index := range passCount * spaceCount {
		batch := engine.Space(SpaceID(index % spaceCount)).NewBatch()
		for number := index / spaceCount; number < keysPerSpace; number += passCount {
			_, _ = source.Read(value[:50])
			batch.Set(formatKey(2*number), value)
		}
		batch.Commit()
	}
	random := rand.New(source)
	hotSpace := engine.Space(0)
	run := func(name string, getKey func() (Space, int)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				space, number := getKey()
				if _, found := space.Get(formatKey(number), value[:0]); found != (number%2 == 0) {
					b.Fatalf("key %d: found is %t", number, found)
				}
			}
		})
	}
	engine.Flush()
	require.Eventually(b, func() bool { return engine.db.Metrics().Compact.NumInProgress == 0 }, time.Minute, time.Millisecond)
	for name, parity := range map[string]int{"cold hit": 0, "miss": 1} {
		run(name, func() (Space, int) {
			return engine.Space(SpaceID(random.IntN(spaceCount))), 2*random.IntN(keysPerSpace) + parity
		})
	}
	for number := range 10_000 {
		setKey(hotSpace, string(formatKey(50*number)))
	}
	getHotKey := func() (Space, int) { return hotSpace, 50 * random.IntN(10_000) }
	run("hot hit in memtable", getHotKey)
	engine.Flush()
	run("hot hit in table", getHotKey)
	require.NoError(b, engine.Close())
}
