package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

const (
	overwriteRoundCount = 40
	// maxTablesPerKey covers the inputs of a suspended compaction, and the tables that await the next compaction.
	maxTablesPerKey = 12
)

// overwriteKeys writes one table per round for "key" in the spaces 1 and 2, and waits until compactions have bounded their number.
func overwriteKeys(t *testing.T, engine *Pebble) {
	for round := range overwriteRoundCount {
		setKey(engine.Space(1), "key")
		setKey(engine.Space(2), "key")
		engine.Flush()
		if round == 2 { // A later start would give the compaction more inputs.
			require.Eventually(t, func() bool { return engine.scheduler.suspendedCount.Load() > 0 }, time.Minute, time.Millisecond, "no compaction is suspended")
		}
		require.Eventually(t, func() bool { return engine.db.Metrics().Levels[0].Sublevels <= maxTablesPerKey },
			time.Minute, time.Millisecond, "level 0 has more than %d sublevels in round %d", maxTablesPerKey, round)
	}
}

func waitUntilTableIsDeleted(t *testing.T, config PebbleConfig, number fmt.Stringer) {
	require.Eventually(t, func() bool {
		_, err := config.fileSystem.Stat("engine/" + getTableName(number))
		return err != nil
	}, time.Minute, time.Millisecond, "table %s still exists", number)
}

func TestTablesDoNotAccumulateAboveDamagedTable(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	for name, offset := range map[string]int{"data block": 10, "footer": int(table.Size) - 1} {
		t.Run(name, func(t *testing.T) {
			config := fixture.damageCopy(t, flipBitAt(offset), table)
			engine := openEngine(t, config)
			overwriteKeys(t, engine)
			requireIntactSpaces(t, engine, 0, 2)
			require.Error(t, engine.GetDamage(1))
			require.NoError(t, engine.Close(), "a suspended compaction must not block Close")
		})
	}
}

func TestSuspendedCompactionEndsWhenItsSpaceIsDropped(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	config := fixture.damageCopy(t, flipBitAt(10), table)
	engine := openEngine(t, config)
	overwriteKeys(t, engine)
	engine.DropSpace(1)
	waitUntilTableIsDeleted(t, config, table.BackingSSTNum)
	requireIntactSpaces(t, engine, 0, 2)
	require.NoError(t, engine.Close())
}

func TestSuspendedCompactionEndsWhenFailedReadSucceeds(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	config, disk := fixture.copyWithBadSector(t, getTableName(table.BackingSSTNum), 0)
	disk.isFailing.Store(true)
	engine := openEngine(t, config)
	overwriteKeys(t, engine)
	disk.isFailing.Store(false)
	waitUntilTableIsDeleted(t, config, table.BackingSSTNum)
	requireIntactSpaces(t, engine, 0, 1, 2)
	require.NoError(t, engine.Close())
}

// Like the deferred blocks of checkpoints, each table of "block" overlaps only its predecessor.
func TestTablesOfAscendingKeysDoNotAccumulateBesideDamagedTable(t *testing.T) {
	formatKey := func(round int) string { return fmt.Sprintf("block%03d", round) }
	fixture := newDamageFixture(t)
	engine := openEngine(t, fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, encodeKey(1, []byte("key")))))
	overwriteKeys(t, engine) // The suspended compaction covers the spaces 1 and 2.
	for round := range overwriteRoundCount {
		batch := engine.Space(2).NewBatch()
		batch.DeleteRange([]byte(formatKey(round)), []byte(formatKey(round+1)))
		batch.Set([]byte(formatKey(round+1)), nil)
		batch.Commit()
		engine.Flush()
	}
	start, end := encodeKey(2, []byte("b")), encodeKey(2, []byte("c"))
	require.Eventually(t, func() bool {
		return len(engine.listLevels(pebble.WithKeyRangeFilter(start, end))[0]) <= maxTablesPerKey
	},
		30*time.Second, time.Millisecond, "level 0 has more than %d tables of the blocks", maxTablesPerKey)

	var keys []string
	ScanIntact(engine.Space(2), []byte("b"), []byte("z"), func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	require.Equal(t, []string{formatKey(overwriteRoundCount), "key"}, keys)
	engine.DropSpace(2)
	require.Equal(t, []SpaceID{0, 1}, engine.ListSpaces())
	require.NoError(t, engine.Close())
}
