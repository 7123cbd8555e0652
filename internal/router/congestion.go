package router

import (
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
)

// See journal/overload.md for the measurements behind these values.
const (
	// minCongestedCallCount is the number of pending calls below which a router does not add to a
	// group's queues noticeably.
	minCongestedCallCount = 16
	// congestedSilence exceeds the silence of a healthy leader that holds all calls behind locks,
	// which ends with a ping after suspectAfter.
	congestedSilence = 2 * suspectAfter
)

// GetSlowLatency returns the latency above which a request has waited in a queue, on a network whose
// lowest round trip is roundTrip. Batching alone can cost ten round trips for each hop.
func GetSlowLatency(roundTrip time.Duration) time.Duration {
	return 50*time.Millisecond + min(32*roundTrip, 200*time.Millisecond+4*roundTrip)
}

// CheckCongestion returns an error if the leader of group is silent or answers slowly, so that a new
// request would only lengthen a queue. Requests that wait for a lock do not count, because later
// ones overtake them.
func (r *Router) CheckCongestion(group keyspace.GroupID) *wire.Error {
	if int(group) >= len(r.routes) || r.routes[group].callCount < minCongestedCallCount {
		return nil
	}
	route := r.routes[group]
	switch silence, slowLatency := r.loop.Now()-route.silentSince, GetSlowLatency(route.lowestLatency); {
	case route.isSearching && silence > max(congestedSilence, slowLatency):
		return route.describeTimeout(silence.Truncate(time.Millisecond))
	case route.latestLatency > slowLatency:
		return rpc.Errorf(wire.ErrorCode_OVERLOADED, "%d requests are pending, and the latest took %v", route.callCount, route.latestLatency)
	}
	return nil
}

// recordLatency samples the answer to a request that no later one has overtaken.
func (rt *route) recordLatency(latency time.Duration) {
	rt.latestLatency = latency
	if rt.lowestLatency == 0 || latency < rt.lowestLatency {
		rt.lowestLatency = latency
	}
}
