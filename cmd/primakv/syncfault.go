//go:build syncfault

package main

import "github.com/primakv/primakv/internal/chaos/syncfault"

// Only cmd/chaos builds this file.
func init() { syncfault.Listen() }
