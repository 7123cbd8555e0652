package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// damageBothCopies damages the tables of the mirrored keys of the space id before any rewrite can read one.
func damageBothCopies(t *testing.T, engine *Pebble, id SpaceID) {
	damageRegions(t, engine, getMirroredRegion(id), getMirroredRegion(id).getOtherCopy())
}

func damageRegions(t *testing.T, engine *Pebble, regions ...region) {
	engine.mirrorMutex.Lock()
	defer engine.mirrorMutex.Unlock()
	for _, copied := range regions {
		tables, err := engine.listTables(pebble.WithKeyRangeFilter(copied.start, copied.end))
		require.NoError(t, err)
		require.NotEmpty(t, tables)
		for _, table := range tables {
			file, err := engine.config.fileSystem.OpenReadWrite("engine/"+getTableName(table.BackingSSTNum), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 10)
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
}

// failOnLostMetadata damages both copies of the metadata of the space id in an open engine. It returns the
// engine's failure and the configuration of a copy of the disk that the failure leaves.
func failOnLostMetadata(t *testing.T, id SpaceID) (restartConfig PebbleConfig, failure error) {
	disk := vfs.NewCrashableMem()
	config := PebbleConfig{Directory: "engine", fileSystem: disk}
	failures := captureFailure(&config)
	engine := openEngine(t, config)
	for space := range SpaceID(3) {
		for _, key := range fixtureKeys {
			setKey(engine.Space(space), key)
		}
	}
	engine.Flush()
	damageBothCopies(t, engine, id)
	engine.scrubTables(t.Context())
	select {
	case failure = <-failures:
	case <-time.After(time.Minute):
		require.FailNow(t, "the engine reported no failure")
	}
	return damageFixture{disk: disk}.damageCopy(t, nil), failure
}

func TestLossOfMetadataInOpenEngineAffectsOnlyItsSpace(t *testing.T) {
	config, failure := failOnLostMetadata(t, 1)
	require.NotErrorIs(t, failure, ErrCorrupt, "the server discards the store after ErrCorrupt")
	require.ErrorContains(t, failure, "space 1")
	requireLostMetadataInSpace1(t, config)
}

func TestLossOfNodeMetadataInOpenEngineIsCorruption(t *testing.T) {
	_, failure := failOnLostMetadata(t, NodeSpace)
	require.ErrorIs(t, failure, ErrCorrupt)
}

func TestVerificationRequiresOneIntactCopyOfNodeSpace(t *testing.T) {
	first := getMirroredRegion(NodeSpace)
	for name, damaged := range map[string][]region{"first": {first}, "second": {first.getOtherCopy()}, "both": {first, first.getOtherCopy()}} {
		t.Run(name, func(t *testing.T) {
			config := PebbleConfig{Directory: "engine", fileSystem: vfs.NewMem()}
			engine := openEngine(t, config)
			defer func() { require.NoError(t, engine.Close()) }()
			setKey(engine.Space(NodeSpace), fixtureKeys[0])
			engine.Flush()
			engine.stopBackground() // The scrub would rewrite a damaged copy, or stop the engine.
			engine.background.Wait()
			require.NoError(t, engine.VerifyManifest())
			damageRegions(t, engine, damaged...)
			if err := engine.VerifyManifest(); len(damaged) == 2 {
				require.ErrorIs(t, err, ErrCorrupt)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
