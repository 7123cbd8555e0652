package shard

import (
	"sync"

	"github.com/primakv/primakv/internal/keyspace"
)

// maxPreloadSize is about the most memory that one part of a preload allocates: a page and the value that ends it.
// The size of a value is unknown until it has been read, so each part reserves this much.
const maxPreloadSize = maxResponseSize + keyspace.MaxValueSize

// preloadSemaphore bounds the concurrent preloads of a node. Unlike a blocking semaphore, it suits event loops.
type preloadSemaphore struct {
	mutex     sync.Mutex
	freeCount int
	waiters   []func() // In order of arrival.
}

// acquire takes a slot, or returns false and calls onGrant once it has taken one. onGrant may run on any goroutine.
func (s *preloadSemaphore) acquire(onGrant func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.freeCount == 0 {
		s.waiters = append(s.waiters, onGrant)
		return false
	}
	s.freeCount--
	return true
}

func (s *preloadSemaphore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 {
		s.freeCount++
		return
	}
	s.waiters[0]()
	s.waiters[0], s.waiters = nil, s.waiters[1:]
}
