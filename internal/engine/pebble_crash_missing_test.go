package engine

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// crashDuringFlush returns the disk that a killed process leaves after a flush has written a table of space 1,
// and before the manifest names it.
func (f damageFixture) crashDuringFlush(t *testing.T) *vfs.MemFS {
	config := f.damageCopy(t, nil)
	disk := config.fileSystem.(*vfs.MemFS)
	crashedDisks := make(chan *vfs.MemFS, 1)
	config.fileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && filepath.Ext(operation.Path) == tableExtension {
			select {
			case crashedDisks <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}):
			default:
			}
		}
		return nil
	}))
	engine := openEngine(t, config)
	require.Empty(t, crashedDisks)
	setKey(engine.Space(1), "key")
	require.NoError(t, engine.db.Flush())
	require.NoError(t, engine.Close())
	require.Len(t, crashedDisks, 1)
	return <-crashedDisks
}

func TestMissingTableAfterCrashDuringFlushAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	table := fixture.findTable(t, encodeKey(1, []byte("key")))
	config := PebbleConfig{Directory: "engine", MustExist: true, fileSystem: fixture.crashDuringFlush(t)}
	require.NoError(t, config.fileSystem.Remove("engine/"+getTableName(table.BackingSSTNum)))

	engine, err := OpenPebble(config)
	knownbug.Expect(t, err)
	if err != nil {
		require.ErrorContains(t, err, "the manifest lacks the later table")
		return
	}
	requireIntactSpaces(t, engine, 0, 2)
	require.NoError(t, engine.Close())
}
