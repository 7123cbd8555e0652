// Package smalldisk gives a directory the capacity of a small file system, without privileges.
package smalldisk

import (
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// statBlockSize is the unit of st_blocks, in bytes.
const statBlockSize = 512

// FS is vfs.Default with a limit on the total size of the files in one directory. A write above it is partial, and fails with ENOSPC.
type FS struct {
	vfs.FS
	directory string
	capacity  atomic.Int64

	mutex sync.Mutex
	// usedBytes includes deletions, and writes that bypass the FS, only as of the last GetDiskUsage or failed write.
	usedBytes int64
}

// New returns a file system on which directory holds at most capacity bytes.
func New(directory string, capacity int64) *FS {
	disk := &FS{FS: vfs.Default, directory: directory}
	disk.SetCapacity(capacity)
	return disk
}

// SetCapacity changes the limit, as the files of another program do.
func (d *FS) SetCapacity(capacity int64) { d.capacity.Store(capacity) }

func (d *FS) measureFiles() {
	d.usedBytes = 0
	_ = filepath.WalkDir(d.directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil { // Otherwise the file has been deleted.
				d.usedBytes += info.Size()
			}
		}
		return nil
	})
}

// GetDiskUsage implements vfs.FS.
func (d *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.measureFiles()
	capacity := d.capacity.Load()
	return vfs.DiskUsage{TotalBytes: uint64(capacity), UsedBytes: uint64(d.usedBytes), AvailBytes: uint64(max(capacity-d.usedBytes, 0))}, nil
}

// allocateSpace takes up to size bytes, and returns the number that did not fit.
func (d *FS) allocateSpace(size int64) (missingSize int64) {
	capacity := d.capacity.Load()
	if d.usedBytes+size > capacity {
		d.measureFiles()
	}
	allocatedSize := min(size, max(capacity-d.usedBytes, 0))
	d.usedBytes += allocatedSize
	return size - allocatedSize
}

// Create implements vfs.FS.
func (d *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (d *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenReadWrite(path, category, options...))
}

func (d *FS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	limited := &limitedFile{File: file, disk: d}
	var status syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &status) == nil && status.Size == 0 {
		limited.preallocatedSize = status.Blocks * statBlockSize
	}
	return limited, nil
}

type limitedFile struct {
	vfs.File
	disk        *FS
	writeOffset int64
	// preallocatedSize is the bytes of blocks that the file had while it was empty. Writes to them need no space.
	preallocatedSize int64
}

func (f *limitedFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.writeOffset)
	f.writeOffset += int64(count)
	return count, err
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	size := int64(len(data))
	missingSize := f.disk.allocateSpace(min(max(offset+size-max(info.Size(), f.preallocatedSize), 0), size))
	count, err := f.File.WriteAt(data[:size-missingSize], offset)
	if err == nil && missingSize > 0 {
		err = &fs.PathError{Op: "write", Path: info.Name(), Err: syscall.ENOSPC}
	}
	return count, err
}
