package engine

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newValueFixture stores an incompressible value of valueSize bytes at key in space 1.
func newValueFixture(t *testing.T, key []byte, valueSize int) (fixture damageFixture, value []byte) {
	value = make([]byte, valueSize)
	_, err := rand.NewChaCha8([32]byte{}).Read(value)
	require.NoError(t, err)
	disk := vfs.NewCrashableMem()
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
	batch := engine.Space(1).NewBatch()
	batch.Set(key, value)
	batch.Commit()
	engine.Flush()
	tables, err := engine.listTables()
	require.NoError(t, err)
	require.NoError(t, engine.Close())
	return damageFixture{disk: disk, tables: tables}, value
}

// Pebble's search for a flipped bit would compute checksums of 1.3 TB in each of the reads.
func TestReadsOfDamagedLargeBlockFailPromptly(t *testing.T) {
	const valueSize, sectorSize, maxDuration = 4 * mebibyte, 512, 20 * time.Second
	key := []byte("key")
	fixture, _ := newValueFixture(t, key, valueSize)
	table := fixture.findTable(t, encodeKey(1, key))
	engine := openEngine(t, fixture.damageCopy(t, func(data []byte) []byte {
		clear(data[valueSize/2:][:sectorSize])
		return data
	}, table))

	start := time.Now()
	err := CatchDamage(func() { engine.Space(1).Get(key, nil) })
	require.Less(t, time.Since(start), maxDuration, "duration of the lookup")
	require.ErrorContains(t, err, "checksum mismatch")
	require.False(t, isReadError(err), "a successful retry of the read must not end the damage")
	require.ErrorContains(t, engine.GetDamage(1), table.BackingSSTNum.String())
	require.ErrorContains(t, engine.verifyTable(table, func(int) error { return nil }), "checksum mismatch")
	require.NoError(t, engine.Close())
	require.Less(t, time.Since(start), maxDuration, "duration of the lookup, the scrub and Close")
}

func TestIntactBlocksOfAllSizesAreReadable(t *testing.T) {
	key := []byte("key")
	for valueSize := 1; valueSize <= mebibyte; valueSize *= 4 {
		fixture, expected := newValueFixture(t, key, valueSize)
		engine := openEngine(t, fixture.damageCopy(t, nil))
		actual, _ := engine.Space(1).Get(key, nil)
		require.Equal(t, expected, actual, "valueSize %d", valueSize)
		for _, table := range fixture.tables {
			require.NoError(t, engine.verifyTable(table, func(int) error { return nil }), "valueSize %d", valueSize)
		}
		require.NoError(t, engine.Close())
	}
}
