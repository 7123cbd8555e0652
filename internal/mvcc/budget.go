package mvcc

import (
	"sync/atomic"

	"github.com/primakv/primakv/internal/heaplimit"
)

const (
	minBlockSize = 256
	maxBlockSize = 32 << 10
	// minBlocksPerBudget keeps the allocation granularity small relative to a small limit.
	minBlocksPerBudget = 1024

	// A large budget has larger segments, because the garbage collector visits each one.
	maxSegmentSize     = 128 << 10
	targetSegmentCount = 32 << 10
)

// Budget limits the memory of all stores of a node. A store may exceed its equal share while the
// total is within the limit. It is safe for concurrent use.
type Budget struct {
	limit int64
	// GetDiskLimit, unless it is nil, returns the bytes to which the free disk space currently lowers limit. It is set before the first use.
	GetDiskLimit func() int64
	// blockSize is the size of undo chunks and the blocks of a checkpoint.
	blockSize   int
	segmentSize int
	// segmentLimit is the segment count from which a store evicts although memory remains. Each large
	// value has a segment, and checkpoints bound those that cannot be evicted far below the other half.
	segmentLimit    int
	usage           atomic.Int64
	storeCount      atomic.Int64
	checkpointCount atomic.Int64 // In progress.
	postponedBytes  atomic.Int64 // The sum of Store.postponedBytes.
}

// NewBudget returns a budget of limit bytes. Usage exceeds the limit temporarily when writes
// outpace checkpoints, until Store.IsFull stops them.
func NewBudget(limit int64) *Budget {
	blockSize := min(max(limit/minBlocksPerBudget, minBlockSize), maxBlockSize)
	segmentSize := min((1+limit/targetSegmentCount/blockSize)*blockSize, maxSegmentSize)
	return &Budget{
		limit: limit, blockSize: alignItemSize(int(blockSize)), segmentSize: alignItemSize(int(segmentSize)), segmentLimit: maxSegmentCount / 2,
	}
}

// Usage returns the estimated number of bytes that the open stores hold.
func (b *Budget) Usage() int64 { return b.usage.Load() }

func (b *Budget) getUnscaledLimit() int64 {
	if b.GetDiskLimit == nil {
		return b.limit
	}
	return min(b.limit, b.GetDiskLimit())
}

func (b *Budget) getLimit() int64 { return heaplimit.ScaleLimit(b.getUnscaledLimit()) }

// getMinBaseBytes returns the bytes of overwritten values that any checkpoint may copy. Those of all stores together fit the disk's limit.
func (b *Budget) getMinBaseBytes() int {
	size := min(b.limit/8+1, maxUnstoredBytes)
	if b.GetDiskLimit != nil {
		size = min(size, b.GetDiskLimit()/max(b.storeCount.Load(), 1)+1)
	}
	return int(size)
}

func (b *Budget) isExceeded() bool { return b.usage.Load() > b.getLimit() }

// getShare returns the number of bytes that every store may hold.
func (b *Budget) getShare() int { return int(b.getLimit() / max(b.storeCount.Load(), 1)) }
