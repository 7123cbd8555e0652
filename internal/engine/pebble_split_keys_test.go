package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	blockSize = 32 << 10
	// largeBlockCount blocks fill three tables of level 0.
	largeBlockCount = 530
)

func formatBlockKey(round, index int) []byte { return fmt.Appendf(nil, "c%03d/%03d", round, index) }

// replaceBlocks flushes blockCount incompressible blocks to space 1, and deletes those of the rounds [firstDeletedRound, round).
func replaceBlocks(t *testing.T, engine *Pebble, firstDeletedRound, round, blockCount int) {
	block := make([]byte, blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	batch := engine.Space(1).NewBatch()
	batch.DeleteRange(formatBlockKey(firstDeletedRound, 0), formatBlockKey(round, 0))
	for index := range blockCount {
		batch.Set(formatBlockKey(round, index), block)
	}
	batch.Commit()
	engine.Flush()
	require.Eventually(t, func() bool { return !engine.scheduler.isMakingProgress() }, time.Minute, time.Millisecond, "compactions do not end")
}

// openWithDamagedBlocks returns an engine whose blocks of round 0 are in damaged tables of level 0, below those of round 1.
func openWithDamagedBlocks(t *testing.T, blockCount int) *Pebble {
	fixture := damageFixture{disk: vfs.NewCrashableMem()}
	engine := openEngine(t, PebbleConfig{Directory: "engine", MemoryLimit: 100 * mebibyte, fileSystem: fixture.disk})
	engine.scheduler.isEnabled.Store(false)
	setKey(engine.Space(1), "key") // The suspended compaction extends to it, so no later block can leave level 0.
	replaceBlocks(t, engine, 0, 0, blockCount)
	tables := listBlockTables(engine)
	replaceBlocks(t, engine, 0, 1, blockCount)
	require.NoError(t, engine.Close())

	config := fixture.damageCopy(t, func(data []byte) []byte { return flipBitAt(len(data) - 1)(data) }, tables...)
	config.MemoryLimit = engine.config.MemoryLimit
	engine = openEngine(t, config)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	require.Eventually(t, func() bool { return engine.scheduler.suspendedCount.Load() > 0 }, time.Minute, time.Millisecond, "no compaction is suspended")
	return engine
}

func listBlockTables(engine *Pebble) []pebble.SSTableInfo {
	return engine.listLevels(pebble.WithKeyRangeFilter(encodeKey(1, []byte("c")), encodeKey(1, []byte("d"))))[0]
}

func requireBlockCount(t *testing.T, engine *Pebble, round, expectedCount int) {
	iterator := engine.Space(1).NewIterator(formatBlockKey(round, 0), []byte("d"))
	defer iterator.Close()
	blockCount := 0
	for ok := iterator.First(); ok; ok = iterator.Next() {
		require.Equal(t, formatBlockKey(round, blockCount), iterator.Key())
		blockCount++
	}
	require.Equal(t, expectedCount, blockCount)
}

func TestDeletedBlocksDoNotAccumulateAboveDamagedBlocks(t *testing.T) {
	const lastRound, maxRetainedRoundCount = 40, 10
	engine := openWithDamagedBlocks(t, largeBlockCount)
	for round := 2; round <= lastRound; round++ {
		replaceBlocks(t, engine, 0, round, largeBlockCount)
	}
	t.Logf("level 0 has %d MiB", engine.db.Metrics().Levels[0].TablesSize/mebibyte)
	require.LessOrEqual(t, engine.db.Metrics().Levels[0].TablesSize/(largeBlockCount*blockSize), int64(maxRetainedRoundCount), "the size of level 0, in rounds")
	requireBlockCount(t, engine, lastRound, largeBlockCount)
}

// Each table after the split key overlaps only its predecessor, unless it is widened to that key.
func TestTablesOfAscendingKeysDoNotAccumulateAfterDamagedBlocks(t *testing.T) {
	const lastRound = 100
	engine := openWithDamagedBlocks(t, 1)
	for round := 2; round <= lastRound; round++ {
		replaceBlocks(t, engine, round-1, round, 1)
	}
	require.LessOrEqual(t, len(listBlockTables(engine)), 2*maxTablesPerKey)
	requireBlockCount(t, engine, lastRound, 1)
}
