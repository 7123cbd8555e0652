package engine

import (
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's MaxOpenFiles is no bound: each shard of its file cache closes evicted tables in the background, through a queue of
// 100. The engine therefore counts the open tables itself, and gives the cache only a part of them.

const (
	// maxEvictedTableCount is the part of the limit that is left for tables that the cache has evicted, but not closed.
	maxEvictedTableCount = 128
	// minTablesPerCacheShard keeps the cache within its size, which Pebble rounds up for each shard.
	minTablesPerCacheShard = 32
	// tableSlotTimeout ends the wait for a close. Iterators may hold all slots, and close nothing until they have opened another table.
	tableSlotTimeout = 50 * time.Millisecond
)

// tableSlots has one element for each table that is open for reading.
type tableSlots chan struct{}

// acquire waits for a free slot, or for tableSlotTimeout. The caller calls release once it has closed its table.
func (s tableSlots) acquire() (release func()) {
	select {
	case s <- struct{}{}:
		return sync.OnceFunc(func() { <-s })
	case <-time.After(tableSlotTimeout):
		return func() {}
	}
}

// openDatabase opens the engine's directory with a file cache that fits into tableSlots.
func (p *Pebble) openDatabase(options *pebble.Options) (*pebble.DB, error) {
	size := cap(p.tableSlots) - min(cap(p.tableSlots)/2, maxEvictedTableCount)
	options.FileCache = pebble.NewFileCache(min(max(size/minTablesPerCacheShard, 1), runtime.GOMAXPROCS(0)), size)
	defer options.FileCache.Unref() // The database has its own reference.
	return pebble.Open(p.config.Directory, options)
}
