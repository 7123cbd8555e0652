package engine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
)

// killedFS leaves the disk as a process would that is killed between a write of the manifest and its sync.
type killedFS struct {
	vfs.FS
	isKilled atomic.Bool
}

type killedManifest struct {
	vfs.File
	disk *killedFS
}

func (f *killedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(f.PathBase(path), "MANIFEST") {
		return file, err
	}
	return killedManifest{file, f}, nil
}

func (f *killedFS) Remove(path string) error {
	if f.isKilled.Load() {
		return nil
	}
	return f.FS.Remove(path)
}

func (m killedManifest) Sync() error {
	if m.disk.isKilled.Load() {
		return nil
	}
	return m.File.Sync()
}

// Pebble does this only as a side effect of replaying its empty log file.
func TestOpenPersistsManifestBeforeItDeletesTables(t *testing.T) {
	disk := vfs.NewCrashableMem()
	killed := &killedFS{FS: disk}
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: killed})
	setKey(engine.Space(1), "key")
	engine.Flush()
	setKey(engine.Space(2), "key")
	require.NoError(t, engine.db.Flush())
	killed.isKilled.Store(true)
	require.NoError(t, engine.excise(getSpaceRegion(2)))
	require.NoError(t, engine.Close())

	config := PebbleConfig{Directory: "engine", MustExist: true, fileSystem: disk}
	require.NoError(t, openEngine(t, config).Close())
	require.NoError(t, durable.SyncDirectory(disk, "engine"))
	config.fileSystem = disk.CrashClone(vfs.CrashCloneCfg{})
	engine = openEngine(t, config)
	require.Equal(t, []SpaceID{1}, engine.ListSpaces())
	require.NoError(t, engine.Close())
}

func TestFailedOpenStartsNoCompaction(t *testing.T) {
	config := PebbleConfig{Directory: "engine", fileSystem: vfs.NewMem()}
	engine := openEngine(t, config)
	require.NoError(t, engine.Close())
	options := engine.buildOptions(newCompactionScheduler())
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(config.Directory, options)
	require.NoError(t, err)
	for range 8 {
		require.NoError(t, db.Set(encodeKey(1, []byte("key")), nil, pebble.NoSync))
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Close())

	var isFull, hasCreatedFile atomic.Bool
	intact := config.fileSystem
	config.fileSystem = errorfs.Wrap(intact, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") { // The options file.
			isFull.Store(true)
			return syscall.ENOSPC
		}
		if operation.Kind == errorfs.OpCreate && isFull.Load() {
			hasCreatedFile.Store(true)
		}
		return nil
	}))
	for range 20 {
		isFull.Store(false)
		_, err = OpenPebble(config)
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Never(t, hasCreatedFile.Load, 10*time.Millisecond, time.Millisecond)
	}

	config.fileSystem = intact
	engine = openEngine(t, config)
	require.Eventually(t, func() bool { return engine.db.Metrics().Levels[0].Sublevels < 4 }, time.Minute, time.Millisecond)
	require.NoError(t, engine.Close())
}

func TestFatalErrorKeepsItsErrno(t *testing.T) {
	config := PebbleConfig{}
	failures := captureFailure(&config)
	go pebbleLogger{&Pebble{config: config}}.Fatalf("MANIFEST flush failed: %v", syscall.ENOSPC)
	err := <-failures
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorContains(t, err, "MANIFEST flush failed")
}
