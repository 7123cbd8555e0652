//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// PageCacheEviction is a vfs.OpenOption that does nothing, since posix_fadvise is not available.
type PageCacheEviction struct{}

// Apply implements vfs.OpenOption.
func (PageCacheEviction) Apply(vfs.File) {}
