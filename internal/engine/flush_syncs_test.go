package engine

import (
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func isTableSync(operation errorfs.Op) bool {
	return (operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync) && filepath.Ext(operation.Path) == tableExtension
}

func writeToSpaces(engine *Pebble, spaceCount SpaceID) {
	for id := range spaceCount {
		batch := engine.Space(id + 1).NewBatch()
		batch.Set([]byte("key"), []byte("value"))
		batch.Commit()
	}
}

func TestFlushSyncsItsTablesConcurrentlyAndBeforeTheManifest(t *testing.T) {
	const spaceCount = 2 // The minimum limit of descriptors allows as many syncs.
	disk, resume := vfs.NewCrashableMem(), make(chan struct{})
	var isArmed atomic.Bool
	var syncCount, manifestWriteCount atomic.Int64
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case !isArmed.Load():
		case isTableSync(operation):
			syncCount.Add(1)
			<-resume
		case operation.Kind == errorfs.OpFileWrite && isManifest(operation.Path):
			manifestWriteCount.Add(1)
		}
		return nil
	}))})
	writeToSpaces(engine, spaceCount)
	isArmed.Store(true)
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		engine.Flush()
	}()
	func() {
		defer close(resume)
		require.Eventually(t, func() bool { return syncCount.Load() >= spaceCount }, 20*time.Second, time.Millisecond, "the syncs must overlap")
		require.Never(t, func() bool { return manifestWriteCount.Load() > 0 }, 200*time.Millisecond, time.Millisecond, "the manifest must wait for the syncs")
	}()
	<-flushed
	require.Positive(t, manifestWriteCount.Load())

	crashed := disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(1, 1))})
	restarted := openEngine(t, PebbleConfig{Directory: "engine", MustExist: true, fileSystem: crashed})
	for id := range SpaceID(spaceCount) {
		value, _ := restarted.Space(id+1).Get([]byte("key"), nil)
		require.Equal(t, "value", string(value))
	}
}

func TestFailedSyncOfAFlushedTableStopsTheEngineBeforeTheManifestNamesIt(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var isArmed atomic.Bool
	config := PebbleConfig{
		Directory: "engine",
		fileSystem: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isTableSync(operation) && isArmed.CompareAndSwap(true, false) {
				return syscall.ENOSPC
			}
			return nil
		})),
	}
	failures := captureFailure(&config)
	engine := openEngine(t, config)
	writeToSpaces(engine, 2)
	isArmed.Store(true)
	go engine.Flush()
	require.ErrorIs(t, <-failures, syscall.ENOSPC)

	restarted := openEngine(t, PebbleConfig{Directory: "engine", MustExist: true, fileSystem: disk.CrashClone(vfs.CrashCloneCfg{})})
	require.Empty(t, restarted.ListSpaces())
}
