package volume

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// A capacity of 0 acts as ext4 does for an ordinary user once root has used the reserved blocks.
func TestStartUsesTheBallastAfterRootHasFilledTheDisk(t *testing.T) {
	v, disk := startFullVolume(t)
	disk.SetCapacity(0)
	require.NoError(t, writeFile(openVolume(t, disk, v.directory), "manifest", vfs.WriteCategoryUnspecified, make([]byte, 1<<10)))
}

func TestPreallocatedFileHoldsOnlyWhatIsWrittenAndIsReplaced(t *testing.T) {
	v, disk := startFullVolume(t)
	path, content := filepath.Join(v.directory, "manifest"), []byte("new")
	require.NoError(t, os.WriteFile(path, []byte("old content"), 0o600))
	disk.SetCapacity(0)
	require.NoError(t, writeFile(openVolume(t, disk, v.directory), "manifest", manifestCategory, content))
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, stored)

	source := v.getPreallocatedPath(manifestFiles, 0)
	require.NoFileExists(t, source)
	disk.SetCapacity(testCapacity)
	require.Eventually(t, func() bool { return isPreallocated(source, manifestFiles.size) }, time.Minute, time.Millisecond)
}

// A power loss during a rename can leave both names on a file system without a journal.
func TestPreallocatedFileWithASecondNameIsNotUsed(t *testing.T) {
	v, disk := startFullVolume(t)
	linkPath := filepath.Join(v.directory, "marker")
	require.NoError(t, os.Link(v.getPreallocatedPath(smallFiles, 0), linkPath))
	disk.SetCapacity(0)
	require.NoError(t, writeFile(openVolume(t, disk, v.directory), "options", vfs.WriteCategoryUnspecified, []byte("content")))
	stored, err := os.ReadFile(linkPath)
	require.NoError(t, err)
	require.Empty(t, stored)
}

// See journal/bug-ballast-below-reserved-blocks.md.
func TestFourthStartSucceedsAfterRootHasFilledTheDisk(t *testing.T) {
	v, disk := startFullVolume(t)
	disk.SetCapacity(0)
	writeManifest := func() error {
		return writeFile(openVolume(t, disk, v.directory), "manifest", manifestCategory, make([]byte, 1<<10))
	}
	for range 3 {
		require.NoError(t, writeManifest())
	}
	knownbug.Expect(t, writeManifest())
}
