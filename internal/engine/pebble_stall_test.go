package engine

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// copyWithDamagedKey returns the configuration of an engine whose table of "key" in space 1 is damaged and in level 0.
func copyWithDamagedKey(t *testing.T) PebbleConfig {
	fixture := newDamageFixture(t)
	return fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, encodeKey(1, []byte("key"))))
}

// flushOverwrites writes roundCount tables of "key" in each space of ids, and returns the highest number of sublevels.
func flushOverwrites(t *testing.T, engine *Pebble, roundCount int, ids ...SpaceID) (peakSublevelCount int) {
	var isDone atomic.Bool
	go func() {
		for range roundCount {
			for _, id := range ids {
				setKey(engine.Space(id), "key")
			}
			engine.Flush()
			peakSublevelCount = max(peakSublevelCount, int(engine.db.Metrics().Levels[0].Sublevels))
		}
		isDone.Store(true)
	}()
	require.Eventually(t, isDone.Load, time.Minute, time.Millisecond, "writes stall")
	return peakSublevelCount
}

// Each flush supplies a compaction of space 3 to the base level, which Pebble prefers to one within level 0.
func TestTablesDoNotAccumulateAboveDamagedTableWhileCompactionsAreBusy(t *testing.T) {
	const readDelay = 2 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // The engine runs one compaction at a time.
	var isSlow atomic.Bool
	config := copyWithDamagedKey(t)
	config.fileSystem = errorfs.Wrap(config.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() && isCalledByCompaction() {
			time.Sleep(readDelay)
		}
		return nil
	}))
	engine := openEngine(t, config)
	overwriteKeys(t, engine)
	isSlow.Store(true)
	require.LessOrEqual(t, flushOverwrites(t, engine, 4*maxSublevelCount, 1, 3), maxSublevelCount+maxTablesPerKey, "sublevels of level 0")
	require.NoError(t, engine.Close())
}

func TestWritesContinueIfNoCompactionCanReduceLevelZero(t *testing.T) {
	for name, suspendedCount := range map[string]int64{"suspended compaction": 0, "failing compactions": maxSuspendedCount} {
		t.Run(name, func(t *testing.T) {
			engine := openEngine(t, copyWithDamagedKey(t))
			require.Eventually(t, engine.hasDamage, time.Minute, time.Millisecond, "the scrub has not found the damage")
			engine.scheduler.isEnabled.Store(false)
			engine.scheduler.suspendedCount.Store(suspendedCount)
			flushOverwrites(t, engine, maxSublevelCount, 1)
			engine.scheduler.enable()
			flushOverwrites(t, engine, maxSublevelCount, 1, 3)
			require.GreaterOrEqual(t, int(engine.db.Metrics().Levels[0].Sublevels), maxSublevelCount)
			require.NoError(t, engine.Close())
		})
	}
}
