package volume

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The blocks that the ballast frees may never reach the node: ext4 first refills those that it reserves for root, and another
// program can take them. A start therefore creates its files by renaming empty ones that own blocks beyond their end.
// See journal/bug-ballast-below-reserved-blocks.md.

// preallocatedDirectoryName holds these files in a data directory.
const preallocatedDirectoryName = "PREALLOCATED"

// manifestCategory is the category with which Pebble creates its manifest, the only large file of a start.
const manifestCategory vfs.DiskWriteCategory = "pebble-manifest"

// fileClass describes count preallocated files of size bytes each.
type fileClass struct {
	name  string
	count int
	size  int64
}

var (
	manifestFiles = fileClass{name: "manifest", count: 3, size: 1 << 20}
	smallFiles    = fileClass{name: "small", count: 32, size: 16 << 10}
)

func (v *Volume) getPreallocatedPath(class fileClass, index int) string {
	return filepath.Join(v.directory, preallocatedDirectoryName, fmt.Sprint(class.name, "-", index))
}

// isPreallocated is false for a copy, which has no blocks, and for a file that also has the name of a file in use.
func isPreallocated(path string, size int64) bool {
	var status syscall.Stat_t
	return syscall.Stat(path, &status) == nil && status.Size == 0 && status.Nlink == 1 && status.Blocks*statBlockSize >= size
}

// replenishPreallocatedFiles replaces the missing files once in each run, because only a start uses them. It repeats an
// attempt that lacks space. After another error, as on a file system without preallocation, a start has only the ballast.
func (v *Volume) replenishPreallocatedFiles() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.hasPreallocatedFiles {
		err := v.createPreallocatedFiles()
		if v.hasPreallocatedFiles = !IsOutOfSpace(err); err != nil {
			v.logger.Debug("cannot preallocate the files of the next start", "error", err)
		}
	}
}

func (v *Volume) createPreallocatedFiles() error {
	if err := os.MkdirAll(filepath.Join(v.directory, preallocatedDirectoryName), 0o700); err != nil {
		return err
	}
	for _, class := range []fileClass{smallFiles, manifestFiles} {
		for index := range class.count {
			path := v.getPreallocatedPath(class, index)
			if isPreallocated(path, class.size) {
				continue
			}
			if err := os.RemoveAll(path); err != nil {
				return err
			}
			file, err := os.Create(path)
			if err != nil {
				return err
			}
			if err := errors.Join(preallocateBlocks(file, class.size), file.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

// takePreallocatedFile replaces path with an empty file that owns blocks, if a start lacks the free space for a file of category.
func (v *Volume) takePreallocatedFile(path string, category vfs.DiskWriteCategory) (isTaken bool) {
	if v.hasStarted.Load() || category == CompactionCategory {
		return false
	}
	class := smallFiles
	if category == manifestCategory {
		class = manifestFiles
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if usage, err := v.base.GetDiskUsage(v.directory); err != nil || usage.AvailBytes >= uint64(class.size) {
		return false
	}
	for index := range class.count {
		if source := v.getPreallocatedPath(class, index); isPreallocated(source, class.size) {
			v.hasPreallocatedFiles = false
			return v.base.Rename(source, path) == nil
		}
	}
	return false
}
