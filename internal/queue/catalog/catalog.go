// Package catalog caches the partition counts of the tenants of one job queue, which keeps them off the path of
// its transactions. It performs no I/O and reads no clock.
package catalog

import (
	"context"
	"sync"
	"time"
)

const (
	// Lifetime is how long after its start a load stands for the stored counts.
	Lifetime = 10 * time.Second
	// RefreshMargin is how long before that the next load is due. It also separates the attempts.
	RefreshMargin = time.Second
)

// Catalog is safe for concurrent use. The zero value has a count of 1 for every tenant, and a load is due.
type Catalog struct {
	mutex     sync.RWMutex
	counts    map[string]int // Invariant: no count decreases. A stored one can, so these only tell where to read.
	expiresAt time.Time
	refreshAt time.Time
	// generation ends when a count increases. It is nil without a subscriber.
	generation    context.Context
	endGeneration context.CancelFunc
}

// GetCount returns the highest known count of tenant.
func (c *Catalog) GetCount(tenant string) int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return max(1, c.counts[tenant])
}

// RaiseCount makes the count of tenant at least count.
func (c *Catalog) RaiseCount(tenant string, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count <= max(1, c.counts[tenant]) {
		return
	}
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	if c.counts[tenant] = count; c.generation != nil {
		c.endGeneration()
		c.generation = nil
	}
}

// AfterIncrease calls callback in a new goroutine once any count has increased, unless unsubscribe is called first.
func (c *Catalog) AfterIncrease(callback func()) (unsubscribe func() bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.generation == nil {
		c.generation, c.endGeneration = context.WithCancel(context.Background())
	}
	return context.AfterFunc(c.generation, callback)
}

// IsCurrent reports whether the catalog includes every count that was stored Lifetime before now.
func (c *Catalog) IsCurrent(now time.Time) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return now.Before(c.expiresAt)
}

// GetRefreshTime returns when the next load is due.
func (c *Catalog) GetRefreshTime() time.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.refreshAt
}

// StartLoad reports whether the caller must load the counts. It is true at most once per RefreshMargin.
func (c *Catalog) StartLoad(now time.Time) (isDue bool) {
	if now.Before(c.GetRefreshTime()) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isDue = !now.Before(c.refreshAt); isDue {
		c.refreshAt = now.Add(RefreshMargin)
	}
	return isDue
}

// FinishLoad follows the calls of RaiseCount for all counts in a snapshot that was taken after startedAt.
func (c *Catalog) FinishLoad(startedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if expiresAt := startedAt.Add(Lifetime); expiresAt.After(c.expiresAt) {
		c.expiresAt, c.refreshAt = expiresAt, expiresAt.Add(-RefreshMargin)
	}
}
