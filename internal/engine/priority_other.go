//go:build !linux

package engine

// lowerGoroutinePriority does nothing, since only Linux has a niceness for each thread.
func lowerGoroutinePriority() {}
