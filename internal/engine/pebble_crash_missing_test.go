package engine

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
)

// crashDuringFlush returns the disk that a killed process leaves after a flush has written a table of space 1,
// and before the manifest names it.
func (f damageFixture) crashDuringFlush(t *testing.T) *vfs.MemFS {
	return crashAtTableSync(t, f.damageCopy(t, nil), 1, func(engine *Pebble) {
		setKey(engine.Space(1), "key")
		require.NoError(t, engine.db.Flush())
	})
}

// crashAtTableSync returns the disk of config as of the sync of the tableCount-th table that writeTables writes.
func crashAtTableSync(t *testing.T, config PebbleConfig, tableCount int32, writeTables func(*Pebble)) *vfs.MemFS {
	disk := config.fileSystem.(*vfs.MemFS)
	crashedDisks := make(chan *vfs.MemFS, 1)
	var syncCount atomic.Int32
	config.fileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && filepath.Ext(operation.Path) == tableExtension && syncCount.Add(1) == tableCount {
			crashedDisks <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		}
		return nil
	}))
	engine := openEngine(t, config)
	require.Empty(t, crashedDisks)
	writeTables(engine)
	require.NoError(t, engine.Close())
	require.Len(t, crashedDisks, 1)
	return <-crashedDisks
}

func TestMissingTableAfterCrashDuringFlushAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	config := PebbleConfig{Directory: "engine", MustExist: true, fileSystem: fixture.crashDuringFlush(t)}
	require.NoError(t, config.fileSystem.Remove("engine/"+getTableName(table.BackingSSTNum)))

	engine := openEngine(t, config)
	requireIntactSpaces(t, engine, 0, 2)
	require.NoError(t, engine.Close())
}

// The missing table is an input of the compaction, so the unfinished output has its keys and sequence numbers.
func TestMissingInputOfInterruptedCompactionAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	config := fixture.damageCopy(t, nil)
	config.fileSystem = crashAtTableSync(t, config, 2, func(engine *Pebble) {
		setKey(engine.Space(1), "key")
		require.NoError(t, engine.db.Flush())
		require.NoError(t, engine.db.Compact(t.Context(), encodeKey(1, []byte("key")), encodeEnd(1, nil), false))
	})
	require.NoError(t, config.fileSystem.Remove("engine/"+getTableName(table.BackingSSTNum)))

	engine := openEngine(t, config)
	requireIntactSpaces(t, engine, 0, 2)
	require.NoError(t, engine.Close())
}

// A directory of an earlier version has no marker, so the later table may be the successor of the missing one.
func TestMissingTableWithoutManifestEndKeepsLaterTables(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	config := PebbleConfig{Directory: "engine", MustExist: true, fileSystem: fixture.crashDuringFlush(t)}
	names, err := config.fileSystem.List("engine")
	require.NoError(t, err)
	for _, name := range names {
		if name == getTableName(table.BackingSSTNum) || strings.Contains(name, "manifest-end") {
			require.NoError(t, config.fileSystem.Remove("engine/"+name))
		}
	}
	_, err = OpenPebble(config)
	require.ErrorIs(t, err, ErrCorrupt)
}

// Pebble takes a damaged edit for a torn tail, so a manifest of the full size can lack the edit of a deleted table.
func TestDamagedEditOfCompactionKeepsItsOutput(t *testing.T) {
	config := newDamageFixture(t).damageCopy(t, nil)
	engine := openEngine(t, config)
	engine.scheduler.isEnabled.Store(false) // An automatic compaction after the flush would precede editOffset.
	setKey(engine.Space(1), "key")
	engine.Flush()
	manifest := engine.manifestEnd.current.Load()
	editOffset := manifest.syncedSize.Load()
	engine.scheduler.enable()
	require.NoError(t, engine.db.Compact(t.Context(), encodeKey(1, []byte("key")), encodeEnd(1, nil), false))
	require.NoError(t, engine.Close())
	content, err := durable.ReadFile(config.fileSystem, "engine/"+manifest.name)
	require.NoError(t, err)
	content[editOffset] ^= 1
	require.NoError(t, durable.WriteFile(config.fileSystem, "engine/"+manifest.name, content))

	_, err = OpenPebble(config)
	require.ErrorContains(t, err, "the manifest lacks the later table")
}
