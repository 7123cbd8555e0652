package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// LoopLoad describes the work of the replicas of one loop.
type LoopLoad struct {
	LeaderCount int
	// RequestCount counts the requests that the loop has served or redirected since its start.
	RequestCount uint64
	// BacklogDelay is the sum of the times for which those requests have waited for their turn.
	BacklogDelay time.Duration
}

// loopCounters is written on its loop, and may be read from any goroutine.
type loopCounters struct {
	leaderCount, backlogDelay atomic.Int64
	requestCount              atomic.Uint64
}

// GetLoopLoads returns one element for each of Config.Loops, without waiting for any loop.
func (h *Host) GetLoopLoads() []LoopLoad {
	loads := make([]LoopLoad, len(h.workers))
	for index, w := range h.workers {
		loads[index] = LoopLoad{
			LeaderCount:  int(w.counters.leaderCount.Load()),
			RequestCount: w.counters.requestCount.Load(),
			BacklogDelay: time.Duration(w.counters.backlogDelay.Load()),
		}
	}
	return loads
}

// countedServer is the loadcontrol.Server of a worker, whose requests it counts.
type countedServer struct{ *worker }

// Serve implements loadcontrol.Server.
func (s countedServer) Serve(requests []*wire.Request, responder rpc.Responder, queueDelay time.Duration) int {
	count := s.worker.Serve(requests, responder, queueDelay)
	s.counters.requestCount.Add(uint64(count))
	s.counters.backlogDelay.Add(int64(count) * int64(queueDelay))
	return count
}
