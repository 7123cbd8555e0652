package router

import (
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/rpc"
)

// A shard's leader needs the oracle, and the primaries of its expired locks. If its link to another
// group's leader fails, it sends its requests through a replica that still reaches that leader.
// See journal/blocked-links.md.

const (
	// relayAfter is the time without an answer after which a search also pings through other replicas.
	relayAfter = 2 * suspectAfter
	// directPingInterval is how often a route with a relay looks for a direct path.
	directPingInterval = time.Second
	// relayTimeout bounds the time for which a relay looks for the leader.
	relayTimeout = time.Second
)

// Relay passes the request of call, which has Relay set, to the leader of its group, and returns the response.
func (r *Router) Relay(call rpc.Call) {
	if route := r.findRoute(call.Request.Group); route != nil && route.isRelayed() {
		call.Fail(rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "the relay has no direct link to the leader of group %d", route.group))
		return
	}
	request := call.Request.CloneVT()
	request.Relay = false
	r.Call(request, relayTimeout, func(response *wire.Response) { call.Reply(response.CloneVT()) })
}

func (rt *route) isRelayed() bool { return rt.relay != "" && rt.relay == rt.leader }

func newPing(route *route) *wire.Request {
	return &wire.Request{Group: route.group, Body: &wire.Request_Ping{Ping: &wire.PingRequest{}}}
}

// pingThroughRelay adopts address as a relay if it reaches the leader before the search ends.
func (r *Router) pingThroughRelay(route *route, address string) {
	sentAt, request := r.loop.Now(), newPing(route)
	if !r.usesRelays || sentAt-route.awaitedSince < relayAfter {
		return
	}
	request.Relay = true
	r.CallNode(address, request, pingTimeout, func(response *wire.Response) {
		if route.isSearching && isFromLeader(response) {
			route.relay, route.nextDirectPingAt = address, r.loop.Now()+directPingInterval
			r.adoptLeader(route, address, sentAt)
		}
	})
}

// markIfRelayed prepares request for route.leader, and starts the pings that may end the use of a relay.
func (r *Router) markIfRelayed(route *route, request *wire.Request) {
	if request.Relay = route.isRelayed(); !request.Relay || r.loop.Now() < route.nextDirectPingAt {
		return
	}
	sentAt := r.loop.Now()
	route.nextDirectPingAt = sentAt + directPingInterval
	for _, address := range route.addresses {
		r.CallNode(address, newPing(route), directPingInterval, func(response *wire.Response) {
			if route.isRelayed() && isFromLeader(response) {
				route.relay = ""
				r.adoptLeader(route, address, sentAt)
			}
		})
	}
}
