//go:build syncfault

package main

import "github.com/primakv/primakv/test/diskfault/syncfault"

// Only test/cmd/chaos builds this file.
func init() { syncfault.Listen() }
