package engine

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// runWithUnopenableTable runs test on engines whose table of "key" in space 1 does not open, after the scan of table
// statistics has failed twice. openCount counts the scan's attempts to open that table.
func runWithUnopenableTable(t *testing.T, test func(t *testing.T, engine *Pebble, openCount *atomic.Int64)) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	for name, config := range map[string]PebbleConfig{
		"missing table":  fixture.removeTables(t, table),
		"damaged footer": fixture.damageCopy(t, flipBitAt(int(table.Size)-1), table),
	} {
		t.Run(name, func(t *testing.T) {
			var openCount atomic.Int64
			config.fileSystem = errorfs.Wrap(config.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, getTableName(table.BackingSSTNum)) &&
					isCalledBy(statisticsScanFunction) {
					openCount.Add(1)
				}
				return nil
			}))
			engine := openEngine(t, config)
			defer func() { require.NoError(t, engine.Close()) }()
			require.Eventually(t, func() bool { return openCount.Load() > 2 }, time.Minute, time.Millisecond, "the scan does not retry")
			test(t, engine, &openCount)
		})
	}
}

func TestStatisticsScanPausesBetweenRetries(t *testing.T) {
	runWithUnopenableTable(t, func(t *testing.T, _ *Pebble, openCount *atomic.Int64) {
		const maxOpensPerSecond = 1000
		startedAt, initialCount := time.Now(), openCount.Load()
		time.Sleep(time.Second)
		require.Less(t, float64(openCount.Load()-initialCount)/time.Since(startedAt).Seconds(), float64(maxOpensPerSecond), "opens per second")
	})
}

func TestStatisticsErrorIsNoFailedCompaction(t *testing.T) {
	runWithUnopenableTable(t, func(t *testing.T, engine *Pebble, _ *atomic.Int64) {
		require.False(t, engine.scheduler.hasFailed.Load() || engine.scheduler.hasLastFailed.Load())
	})
}

func TestStatisticsScanCompletesAfterDamagedSpaceIsDropped(t *testing.T) {
	runWithUnopenableTable(t, func(t *testing.T, engine *Pebble, _ *atomic.Int64) {
		engine.DropSpace(1)
		require.Eventually(t, func() bool { return engine.db.Metrics().Table.InitialStatsCollectionComplete }, time.Minute, time.Millisecond)
	})
}
