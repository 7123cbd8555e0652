// Package diskspace derives from the free disk space of a node what the node may buffer, and which writes its shards admit.
//
// A node keeps a reserve for its log, for compactions, and for the old versions that even a deletion leaves for a while.
// Below the reserve, data may not grow, and other writes slow down so that this garbage expires before it fills the disk.
// See journal/full-disk.md.
//
// The package performs no I/O. A nil *wire.DiskSpace is a disk without a limit.
package diskspace

import (
	"fmt"
	"math"

	"github.com/primakv/primakv/internal/wire"
)

const (
	mebibyte = 1 << 20

	minReserve = 64 * mebibyte
	// maxReserve holds the output of four concurrent compactions of the engine's largest tables.
	maxReserve = 16 << 30
	// minFreeBytes is left to the writes in progress, and to the entries that decide transactions and advance the watermarks.
	minFreeBytes = 16 * mebibyte
	// temporaryMargin is what a compaction or a snapshot leaves to the log. Both free space when they end.
	temporaryMargin = 6 * mebibyte
	// logMargin covers the part of the ballast that only a start may use, and the records that are not yet measured.
	logMargin = 4 * mebibyte

	maxSmallCheckpointSize = 64 << 10
	maxWorkingBallast      = 1 << 30
	// minLockLimit is the limit of a node with the minimum of memory.
	minLockLimit = 16 * mebibyte

	// MaxLogRetention is the most bytes of log after which every replica takes a checkpoint.
	MaxLogRetention = 1 << 30
)

// Level classifies free space, in descending order.
type Level int

const (
	// Ample restricts nothing.
	Ample Level = iota
	// Low is below twice the reserve. From this level on, the status lists the node, and writes are paced.
	Low
	// Full is below the reserve. Only a transaction that deletes a key may add data, so that one which moves a
	// value, or replaces a job with its successor, still commits.
	Full
	// Critical is below 2/3 of the reserve. A transaction may add only its GetGrowthAllowance.
	Critical
	// Exhausted admits no prewrite.
	Exhausted
)

// ComputeReserve returns the reserve of a node whose files have storedBytes, of which logBytes are its log, and the part of
// the reserve that a ballast holds. The log is released only after all checkpoints, which store its content a second time.
func ComputeReserve(storedBytes, logBytes int64) (reserveBytes, ballastBytes int64) {
	workingBytes, checkpointBytes := min(minReserve+storedBytes/4, maxReserve), min(logBytes, MaxLogRetention)
	return workingBytes + checkpointBytes, min(workingBytes/3, maxWorkingBallast) + checkpointBytes
}

// GetFreeBytes returns math.MaxInt64 for a disk without a limit.
func GetFreeBytes(space *wire.DiskSpace) int64 {
	if space == nil {
		return math.MaxInt64
	}
	return space.FreeBytes
}

// GetLevel classifies space.
func GetLevel(space *wire.DiskSpace) Level {
	switch free, reserve := GetFreeBytes(space), space.GetReserveBytes(); {
	case free < minFreeBytes:
		return Exhausted
	case free < reserve/3*2:
		return Critical
	case free < reserve:
		return Full
	case free < 2*reserve:
		return Low
	}
	return Ample
}

// GetGrowthAllowance returns the bytes that a transaction may add at level Critical for each key that it deletes, if its
// longest key has maxKeySize bytes. They suffice for an index entry, a lease and a counter, which repeat parts of that key.
func GetGrowthAllowance(maxKeySize int) uint32 { return uint32(4 * (maxKeySize + 64)) }

// HasRoomFor reports whether a compaction or a snapshot may write size more bytes.
func HasRoomFor(space *wire.DiskSpace, size int64) bool {
	return GetFreeBytes(space)-size >= temporaryMargin
}

// ProjectHeadroom returns the free bytes that space has above its reserve after it stores size more bytes.
func ProjectHeadroom(space *wire.DiskSpace, size int64) int64 {
	projected := ProjectSpace(space, size)
	return projected.FreeBytes - projected.ReserveBytes
}

// ProjectSpace returns the free bytes and the reserve of space after it stores size more bytes.
func ProjectSpace(space *wire.DiskSpace, size int64) *wire.DiskSpace {
	reserve := space.GetReserveBytes()
	return &wire.DiskSpace{FreeBytes: GetFreeBytes(space) - size, ReserveBytes: reserve + min(size/4, max(maxReserve-reserve, 0))}
}

// HasRoomForLog reports whether the log can take size more bytes without a write that waits for space.
func HasRoomForLog(space *wire.DiskSpace, size int64) bool {
	return GetFreeBytes(space)-size >= logMargin
}

// HasRoomForCheckpoint reports whether a checkpoint of size bytes may start beside others of pendingSize bytes. One that
// ran out of space would block the node for good, because only a later checkpoint deletes expired versions. For the same
// reason, a small one may always start.
func HasRoomForCheckpoint(space *wire.DiskSpace, size, pendingSize int64) bool {
	return size <= maxSmallCheckpointSize || HasRoomForBufferedWrites(space, size+pendingSize)
}

// HasRoomForBufferedWrites reports whether size bytes fit beside the finished checkpoints that are still in memtables.
func HasRoomForBufferedWrites(space *wire.DiskSpace, size int64) bool {
	return GetFreeBytes(space)-GetUnflushedLimit(space)-size >= minFreeBytes/2
}

// Buffered writes reach the disk after their admission. The following limits keep them a fraction of the free space.

// GetLogLimit returns the most bytes of log that a node retains for its own restart.
func GetLogLimit(space *wire.DiskSpace) int64 { return max(GetFreeBytes(space)/8, mebibyte) }

// GetSegmentLimit returns the largest size of a log segment, in bytes.
func GetSegmentLimit(space *wire.DiskSpace) int64 { return max(GetFreeBytes(space)/64, mebibyte/2) }

// GetUnflushedLimit returns the most bytes that the engine holds only in its memtables.
func GetUnflushedLimit(space *wire.DiskSpace) int64 { return max(GetFreeBytes(space)/8, mebibyte) }

// GetVersionLimit returns the most bytes of versions that a node holds in memory. It covers the cached values,
// because their deletion moves them to the undo log, which a checkpoint stores.
func GetVersionLimit(space *wire.DiskSpace) int64 { return max(GetFreeBytes(space)/4, 4*mebibyte) }

// GetLockLimit returns the most bytes of prewrites that are admitted and undecided. No measurement includes them yet, and
// each of them is stored in the log, and up to twice more by checkpoints.
func GetLockLimit(space *wire.DiskSpace) int64 { return max(GetFreeBytes(space)/16, minLockLimit) }

// FormatSize formats size bytes with a binary unit and at most one decimal.
func FormatSize(size int64) string {
	switch {
	case size >= 1<<40:
		return fmt.Sprintf("%.1f TiB", float64(size)/(1<<40))
	case size >= 1<<30:
		return fmt.Sprintf("%.1f GiB", float64(size)/(1<<30))
	}
	return fmt.Sprintf("%d MiB", size/mebibyte)
}

// DescribeSpace returns a predicate whose subject is a node.
func DescribeSpace(space *wire.DiskSpace) string {
	return fmt.Sprintf("has %s of free disk space and a reserve of %s", FormatSize(space.GetFreeBytes()), FormatSize(space.GetReserveBytes()))
}

// DescribeEffect returns a clause that follows DescribeSpace, for a level other than Ample.
func DescribeEffect(level Level) string {
	switch level {
	case Low:
		return "below the reserve, its shards will refuse transactions that add data"
	case Exhausted:
		return "its replicas accept no writes"
	}
	return "its shards refuse transactions that add data"
}
