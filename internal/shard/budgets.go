package shard

import (
	"sync/atomic"

	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/shard/locktable"
	"github.com/primakv/primakv/internal/shard/readregistry"
	"github.com/primakv/primakv/internal/shard/watch"
)

var _ multiraft.LockHolder = (*Shard)(nil)

// DefaultMemoryLimit is the argument of NewBudgets for a node of 4 GiB.
const DefaultMemoryLimit = 256 << 20

// Budgets limits what the shards of a node hold besides their versions. It is safe for concurrent use.
type Budgets struct {
	limit           int64
	locks           *locktable.Budget
	preloadSlots    preloadSemaphore
	watches         *watch.Budget
	waiters         waiterBudget
	registeredReads *readregistry.Budget
	lastSlowEntry   atomic.Pointer[slowEntry] // Of any leader, or nil.
}

// NewBudgets gives limit bytes each to small locks, large locks, preloads and waiting requests, twice as many to watches,
// half as many to registered reads, and three quarters as many to reads that wait for a quorum.
func NewBudgets(limit int64) *Budgets {
	b := &Budgets{limit: limit, locks: locktable.NewBudget(limit), preloadSlots: preloadSemaphore{freeCount: int(max(limit/maxPreloadSize, 1))}}
	b.watches = watch.NewBudget(2 * limit)
	b.registeredReads = readregistry.NewBudget(limit / 2)
	b.waiters.limits = [waiterClassCount]int64{
		smallWaiters: limit / 2, unconfirmedReads: limit / 2, largeLockWaiters: limit / 4, largeUnconfirmedReads: limit / 4, otherLargeWaiters: limit / 4,
	}
	return b
}

// SetDiskLimit sets lockbudget.Budget.GetDiskLimit. It must precede the first use of b.
func (b *Budgets) SetDiskLimit(getLimit func() int64) { b.locks.GetDiskLimit = getLimit }

// SetPeerMemoryLimit sets lockbudget.Budget.GetPeerMemoryLimit. It must precede the first use of b.
func (b *Budgets) SetPeerMemoryLimit(getLimit func() int64) { b.locks.GetPeerMemoryLimit = getLimit }

// GetLockLimit is lockbudget.Budget.GetLimit.
func (b *Budgets) GetLockLimit() int64 { return b.locks.GetLimit() }

// IsShortOfMemory reports that the leaders on other nodes should refuse large prewrites for the replicas on this one.
// ignoredSize is a sum of results of Shard.MeasureLockMemory.
func (b *Budgets) IsShortOfMemory(ignoredSize int64) bool { return b.locks.IsOverfull(ignoredSize) }

// MeasureLockMemory implements multiraft.LockHolder.
func (s *Shard) MeasureLockMemory() int64 { return s.locks.MeasureLargeTxns() }
