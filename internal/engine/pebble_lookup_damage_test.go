package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func setKeys(engine *Pebble, prefix string, count int, value string) {
	batch := engine.Space(1).NewBatch()
	for index := range count {
		batch.Set(fmt.Append(nil, prefix, index), []byte(value))
	}
	batch.Commit()
}

// newTwoLevelFixture has the keys of lowerPrefix in the last level, and those of upperPrefix in the returned table of level 0.
func newTwoLevelFixture(t *testing.T, lowerPrefix, upperPrefix string, keyCount int) (damageFixture, pebble.SSTableInfo) {
	disk := vfs.NewCrashableMem()
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
	setKeys(engine, lowerPrefix, keyCount, "oldest")
	require.NoError(t, engine.db.Compact(t.Context(), encodeKey(1, nil), encodeEnd(1, nil), false))
	engine.scheduler.isEnabled.Store(false)
	setKeys(engine, upperPrefix, keyCount, "current")
	engine.Flush()
	upper := engine.listLevels(pebble.WithKeyRangeFilter(encodeKey(1, nil), encodeEnd(1, nil)))[0]
	require.Len(t, upper, 1)
	require.NoError(t, engine.Close())
	return damageFixture{disk: disk}, upper[0]
}

func TestGetReadsNoTableThatStartsAfterItsKey(t *testing.T) {
	const keyCount = 1000 // The Bloom filter of the damaged table accepts about 1% of them.
	fixture, table := newTwoLevelFixture(t, "b", "c", keyCount)
	for _, offset := range []int{10, int(table.Size) - 1} {
		engine := openEngine(t, fixture.damageCopy(t, flipBitAt(offset), table))
		for index := range keyCount {
			require.NoError(t, CatchDamage(func() { engine.Space(1).Get(fmt.Append(nil, "b", index), nil) }), "offset %d, key %d", offset, index)
		}
		require.NoError(t, engine.Close())
	}
}

func TestGetReturnsValueThatWasWrittenAboveDamagedTable(t *testing.T) {
	fixture, table := newTwoLevelFixture(t, "key", "key", 3)
	unreadableCount := 0
	for offset := 0; offset < int(table.Size); offset += 11 {
		engine := openEngine(t, fixture.damageCopy(t, flipBitAt(offset), table))
		engine.scheduler.isEnabled.Store(false)
		readValue := func(key string) (value string, err error) {
			err = CatchDamage(func() {
				stored, _ := engine.Space(1).Get([]byte(key), []byte("value:"))
				value = string(stored)
			})
			return value, err
		}
		setKeys(engine, "key", 1, "rewritten")
		batch := engine.Space(1).NewBatch()
		batch.Delete([]byte("key1"))
		batch.Commit()
		for _, isFlushed := range []bool{false, true} {
			if isFlushed {
				engine.Flush()
			}
			value, err := readValue("key0")
			require.NoError(t, err, "offset %d", offset)
			require.Equal(t, "value:rewritten", value, "offset %d", offset)
			for key, expected := range map[string]string{"key1": "value:", "key2": "value:current"} {
				if value, err = readValue(key); err != nil {
					unreadableCount++
				} else {
					require.Equal(t, expected, value, "offset %d, %s", offset, key)
				}
			}
		}
		require.NoError(t, engine.Close())
	}
	require.Positive(t, unreadableCount)
}
