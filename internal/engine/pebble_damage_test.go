package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
)

// fixtureKeys are in each of the spaces 0 to 2. The first is mirrored in all of them.
var fixtureKeys = []string{"\x00state", "key"}

// damageFixture is the disk of a closed engine.
type damageFixture struct {
	disk   *vfs.MemFS
	tables []pebble.SSTableInfo
}

func newDamageFixture(t *testing.T) damageFixture {
	disk := vfs.NewCrashableMem()
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
	for id := range SpaceID(3) {
		for _, key := range fixtureKeys {
			setKey(engine.Space(id), key)
		}
	}
	engine.Flush()
	tables, err := engine.listTables()
	require.NoError(t, err)
	require.NoError(t, engine.Close())
	return damageFixture{disk: disk, tables: tables}
}

func (f damageFixture) findTable(t *testing.T, firstStoredKey []byte) pebble.SSTableInfo {
	for _, table := range f.tables {
		if string(table.Smallest.UserKey) == string(firstStoredKey) {
			return table
		}
	}
	require.FailNow(t, "no table starts at the key", "%q", firstStoredKey)
	return pebble.SSTableInfo{}
}

// damageCopy returns the configuration of a copy of the disk, in which change has altered tables.
func (f damageFixture) damageCopy(t *testing.T, change func(data []byte) []byte, tables ...pebble.SSTableInfo) PebbleConfig {
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	for _, table := range tables {
		path := fmt.Sprint("engine/", table.BackingSSTNum, tableExtension)
		data, err := durable.ReadFile(disk, path)
		require.NoError(t, err)
		require.NoError(t, durable.WriteFile(disk, path, change(data)))
	}
	return PebbleConfig{Directory: "engine", MustExist: true, fileSystem: disk}
}

func flipBitAt(offset int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[offset] ^= 1 << (offset % 8)
		return data
	}
}

func requireIntactSpaces(t *testing.T, engine *Pebble, ids ...SpaceID) {
	for _, id := range ids {
		for _, key := range fixtureKeys {
			_, found := engine.Space(id).Get([]byte(key), nil)
			require.True(t, found, "key %q of space %d", key, id)
		}
		_, found := engine.Space(id).Get([]byte("\xffabsent"), nil)
		require.False(t, found)
		require.NoError(t, engine.GetDamage(id))
	}
}

func TestDamagedTableAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	changes := []func([]byte) []byte{func(data []byte) []byte { return data[:10] }}
	for offset := 0; offset < int(table.Size); offset += 7 {
		changes = append(changes, flipBitAt(offset))
	}
	for index, change := range changes {
		engine := openEngine(t, fixture.damageCopy(t, change, table))
		found := false
		err := CatchDamage(func() { _, found = engine.Space(1).Get([]byte("key"), nil) })
		require.True(t, found || err != nil, "change %d hides the key", index)
		engine.scrubTables(t.Context())
		require.ErrorContains(t, engine.GetDamage(1), table.BackingSSTNum.String(), "change %d", index)
		requireIntactSpaces(t, engine, 0, 2)
		require.Equal(t, []SpaceID{0, 1, 2}, engine.ListSpaces())
		require.NoError(t, engine.Close())
	}
}

func TestDamagedSpaceKeepsItsTablesUntilDropped(t *testing.T) {
	fixture := newDamageFixture(t)
	config := fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, encodeKey(1, []byte("key"))))
	engine := openEngine(t, config)
	require.Eventually(t, func() bool { return engine.GetDamage(1) != nil }, time.Minute, time.Millisecond, "the scrub finds the damage")
	for round := range 2 * maxSublevelCount { // Failing compactions must not stall the other spaces.
		if round < 4 {
			setKey(engine.Space(1), "key")
		}
		setKey(engine.Space(2), "key")
		engine.Flush()
	}
	iterator := engine.Space(1).NewIterator([]byte("key"), nil)
	var damage *DamageError
	require.ErrorAs(t, CatchDamage(func() { iterator.First() }), &damage)
	require.EqualValues(t, 1, damage.Space)
	iterator.Close()

	engine.DropSpace(1)
	require.NoError(t, engine.Close())
	engine = openEngine(t, config)
	engine.scrubTables(t.Context())
	require.NoError(t, engine.GetDamage(1))
	require.Equal(t, []SpaceID{0, 2}, engine.ListSpaces())
	requireIntactSpaces(t, engine, 0, 2)
	require.NoError(t, engine.Close())
}

func TestDamagedMetadataIsRewritten(t *testing.T) {
	fixture := newDamageFixture(t)
	redundantCount := 0
	for _, table := range fixture.tables {
		if _, isRedundant := findRedundantRegion(table.Smallest.UserKey); !isRedundant {
			continue
		}
		redundantCount++
		for offset := 0; offset < int(table.Size); offset += 47 {
			engine := openEngine(t, fixture.damageCopy(t, flipBitAt(offset), table))
			requireIntactSpaces(t, engine, 0, 1, 2)
			require.NoError(t, engine.Close())
		}

		// This engine learns of the damage while it runs.
		config := fixture.damageCopy(t, nil)
		engine := openEngine(t, config)
		engine.handleDamagedTable(table.Smallest.UserKey, errSimulatedDamage)
		require.Eventually(t, func() bool {
			_, err := config.fileSystem.Stat(fmt.Sprint("engine/", table.BackingSSTNum, tableExtension))
			return err != nil
		}, time.Minute, time.Millisecond)
		require.NoError(t, engine.Close()) // Without a flush, like a crash.
		engine = openEngine(t, config)
		requireIntactSpaces(t, engine, 0, 1, 2)
		require.NoError(t, engine.Close())
	}
	require.Equal(t, 1+3+2*2, redundantCount, "the flush count, NodeSpace and two states")
}

func TestOpenReportsDamageToBothCopiesOfNodeSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	key := encodeKey(NodeSpace, []byte(fixtureKeys[0]))
	_, err := OpenPebble(fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, key), fixture.findTable(t, toOtherCopy(key))))
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	for _, version := range []pebble.FormatMajorVersion{pebbleFormatVersion + 1, 999} {
		config := createFlushedEngine(t)
		marker := listFiles(t, config.Directory, "marker.format-version.*")[0]
		require.NoError(t, os.Rename(marker, strings.TrimSuffix(marker, filepath.Ext(marker))+"."+version.String()))
		files := listFiles(t, config.Directory, "*")
		_, err := OpenPebble(config)
		require.ErrorContains(t, err, "upgrade primakv")
		require.NotErrorIs(t, err, ErrCorrupt)
		require.Equal(t, files, listFiles(t, config.Directory, "*"))
	}
}

func TestDropSpaceDuringFlushesLosesNothing(t *testing.T) {
	const roundCount = 100
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: vfs.NewMem()})
	var writers sync.WaitGroup
	for id := range SpaceID(5) {
		writers.Go(func() {
			for round := range roundCount {
				if setKey(engine.Space(id), fmt.Sprint(round)); id%2 == 1 {
					engine.DropSpace(id)
				} else {
					engine.Flush()
				}
			}
		})
	}
	writers.Wait()
	require.Equal(t, []SpaceID{0, 2, 4}, engine.ListSpaces())
	for round := range roundCount {
		_, found := engine.Space(2).Get(fmt.Append(nil, round), nil)
		require.True(t, found, "round %d", round)
	}
	require.NoError(t, engine.Close())
}

// An iterator, a compaction or the scrub can read a table after its space was dropped.
func TestDamageInDroppedSpaceKeepsWriteStallEnabled(t *testing.T) {
	fixture := newDamageFixture(t)
	engine := openEngine(t, fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, encodeKey(1, []byte("key")))))
	engine.scrubTables(t.Context())
	require.True(t, engine.hasDamage())
	iterator := engine.Space(1).NewIterator([]byte("key"), nil)
	engine.DropSpace(1)
	require.Error(t, CatchDamage(func() { iterator.First() }))
	iterator.Close()
	require.False(t, engine.hasDamage())
	require.NoError(t, engine.Close())
}
