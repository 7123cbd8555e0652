// Package descriptors divides the process's file descriptors among the parts of a node.
package descriptors

import "syscall"

const (
	maxTableCount     = 4096
	maxFlushSyncCount = 16
	// minOtherCount is for the log, compactions, timers and outgoing connections.
	minOtherCount = 96
	// maxLimit stands for no limit.
	maxLimit = 1 << 20
)

// MinLimit is the lowest RLIMIT_NOFILE under which a node runs.
const MinLimit = 256

// GetLimit returns RLIMIT_NOFILE, which the Go runtime raises to its hard limit at the start.
func GetLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for an invalid argument.
	return int(min(limit.Cur, maxLimit))
}

// GetTableLimit returns the number of tables that the storage engine may keep open.
func GetTableLimit() int { return min(GetLimit()/4, maxTableCount) }

// GetFlushSyncLimit returns the number of written tables that may stay open for their syncs, among the other descriptors.
func GetFlushSyncLimit() int { return min(max(GetLimit()/128, 1), maxFlushSyncCount) }

// GetConnectionLimit returns the number of accepted connections that may be open.
func GetConnectionLimit() int { return GetLimit() - GetTableLimit() - max(GetLimit()/8, minOtherCount) }
