package engine

import (
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/descriptors"
)

// slowCloseFS counts the tables that are open for reading, and closes them more slowly than it opens them.
type slowCloseFS struct {
	vfs.FS
	mutex                sync.Mutex
	openCount, peakCount int
}

func (f *slowCloseFS) addOpenTables(count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.openCount += count
	f.peakCount = max(f.peakCount, f.openCount)
}

func (f *slowCloseFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || filepath.Ext(path) != tableExtension {
		return file, err
	}
	f.addOpenTables(1)
	return slowCloseFile{file, f}, nil
}

type slowCloseFile struct {
	vfs.File
	fileSystem *slowCloseFS
}

func (f slowCloseFile) Close() error {
	time.Sleep(2 * time.Millisecond)
	f.fileSystem.addOpenTables(-1)
	return f.File.Close()
}

func TestEvictedTablesCountTowardTheDescriptorLimit(t *testing.T) {
	const spaceCount = 512
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors.MinLimit, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	fileSystem := &slowCloseFS{FS: vfs.NewMem()}
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: fileSystem})
	for id := range SpaceID(spaceCount) {
		batch := engine.Space(id).NewBatch()
		batch.Set([]byte("key"), []byte("value"))
		batch.Commit()
	}
	engine.Flush()
	for id := range SpaceID(spaceCount) {
		_, found := engine.Space(id).Get([]byte("key"), nil)
		require.True(t, found)
	}
	require.NoError(t, engine.Close())
	// A stall of the machine lets single opens exceed the limit. The descriptors for other uses leave room for them.
	require.LessOrEqual(t, fileSystem.peakCount, descriptors.GetTableLimit()*3/2)
}
