package engine

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRewriteNeverHidesMirroredKeys(t *testing.T) {
	engine := openEngine(t, newDamageFixture(t).damageCopy(t, nil))
	space, key := engine.Space(1), []byte(fixtureKeys[0])
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for _, read := range []func() bool{
		func() bool {
			_, found := space.Get(key, nil)
			return found
		},
		func() bool {
			iterator := space.NewIterator(nil, nil)
			defer iterator.Close()
			return iterator.SeekExact(key)
		},
	} {
		readers.Go(func() {
			for isFound := true; isFound && !isDone.Load(); {
				isFound = assert.True(t, read())
			}
		})
	}
	for range 100 {
		require.NoError(t, engine.rewriteRegion(getMirroredRegion(1)))
	}
	isDone.Store(true)
	readers.Wait()
	require.NoError(t, engine.Close())
}

func TestPowerLossAfterRewritesOfBothCopiesKeepsMirroredKeys(t *testing.T) {
	config := newDamageFixture(t).damageCopy(t, nil)
	engine := openEngine(t, config)
	require.NoError(t, engine.rewriteRegion(getMirroredRegion(1)))
	require.NoError(t, engine.rewriteRegion(getMirroredRegion(1).getOtherCopy()))
	config.fileSystem = config.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, engine.Close())

	engine = openEngine(t, config)
	requireIntactSpaces(t, engine, 0, 1, 2)
	require.NoError(t, engine.Close())
}

func TestRewrittenCopyOutlastsDamageToTheOtherAndACrash(t *testing.T) {
	config := PebbleConfig{Directory: "engine", fileSystem: vfs.NewCrashableMem()}
	engine, rewritten := openEngine(t, config), getMirroredRegion(NodeSpace)
	setKey(engine.Space(NodeSpace), fixtureKeys[0])
	engine.Flush()
	engine.stopBackground() // The scrub would rewrite the damaged copy.
	engine.background.Wait()
	require.NoError(t, engine.rewriteRegion(rewritten))
	damageRegions(t, engine, rewritten.getOtherCopy())
	require.NoError(t, engine.VerifyManifest())
	config.fileSystem = config.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	require.NoError(t, engine.Close())

	engine = openEngine(t, config)
	_, found := engine.Space(NodeSpace).Get([]byte(fixtureKeys[0]), nil)
	require.True(t, found)
	require.NoError(t, engine.Close())
}
