//go:build !linux

package engine

import "github.com/cockroachdb/pebble/v2/vfs"

// pageCacheEviction is a vfs.OpenOption that does nothing, since posix_fadvise is not available.
type pageCacheEviction struct{}

// Apply implements vfs.OpenOption.
func (pageCacheEviction) Apply(vfs.File) {}
