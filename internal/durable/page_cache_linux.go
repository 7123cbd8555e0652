package durable

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PageCacheEviction is a vfs.OpenOption that evicts the file's clean pages, which would hide damage on the device.
type PageCacheEviction struct{}

// Apply implements vfs.OpenOption.
func (PageCacheEviction) Apply(file vfs.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails for a file without a descriptor, which has no such pages.
}
