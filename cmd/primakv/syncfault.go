//go:build syncfault

package main

import "github.com/primakv/primakv/internal/chaos/syncfault"

// Only the scenario disk-loss of cmd/chaos builds this file.
func init() { syncfault.Listen() }
