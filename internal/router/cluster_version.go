package router

import (
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// No response announces `primakv upgrade finalize`. A client of a cluster with an earlier version
// than its binary therefore asks for the whole map, periodically and before it refuses a feature.

// versionCheckInterval is the least time between two periodic requests. Jitter doubles it at most.
const versionCheckInterval = 10 * time.Second

// GetClusterVersion returns the active version of the latest known cluster map. It may be called
// from any goroutine.
func (r *Router) GetClusterVersion() clusterversion.Version {
	return max(clusterversion.Base, r.clusterVersion.Load())
}

// isVersionCheckDue reports whether the next check for new nodes must fetch the whole map.
func (r *Router) isVersionCheckDue() bool {
	return r.GetClusterVersion() < clusterversion.Latest && r.loop.Now() >= r.maps.nextVersionCheckAt
}

// RefreshClusterVersion calls done once GetClusterVersion reflects each finalization that preceded
// the call, or with the failure of the metadata leader. Callers share one request at a time.
func (r *Router) RefreshClusterVersion(done func(*wire.Error)) {
	r.maps.versionWaiters = append(r.maps.versionWaiters, done)
	if !r.maps.isFetchingVersion {
		r.serveVersionWaiters()
	}
}

func (r *Router) serveVersionWaiters() {
	waiters := r.maps.versionWaiters
	r.maps.versionWaiters, r.maps.isFetchingVersion = nil, len(waiters) > 0
	if len(waiters) == 0 {
		return
	}
	r.fetchMapFromMetadataLeader(func(failure *wire.Error) {
		r.serveVersionWaiters()
		for _, done := range waiters {
			done(failure)
		}
	})
}

// fetchMapFromMetadataLeader finds that leader with a ping, since any node answers a map request.
func (r *Router) fetchMapFromMetadataLeader(done func(*wire.Error)) {
	route := r.findRoute(keyspace.MetadataGroup)
	r.Call(newPing(route), mapRequestTimeout, func(response *wire.Response) {
		if response.Error != nil {
			done(response.Error)
			return
		}
		r.CallNode(r.latestResponder, NewMapRequest(), mapRequestTimeout, func(response *wire.Response) {
			r.SetClusterMap(response.GetClusterMap())
			done(response.Error)
		})
	})
}
