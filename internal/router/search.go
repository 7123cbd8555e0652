package router

import (
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
)

const (
	// suspectAfter is the silence of a leader that starts a search. Requests still go to that leader
	// until another one answers, so a false suspicion costs only a ping.
	suspectAfter = 100 * time.Millisecond
	// The delay between the rounds of a search grows from minPingDelay to maxPingDelay, or to
	// idlePingDelay if no call is pending. Jitter doubles it at most.
	minPingDelay  = 2 * time.Millisecond
	maxPingDelay  = 20 * time.Millisecond
	idlePingDelay = 100 * time.Millisecond
	// repingDelay is how long a node that has not answered a ping gets no other. It may be overloaded,
	// and every router of the cluster pings it.
	repingDelay = 600 * time.Millisecond
	// pingTimeout is long because a round does not wait for earlier pings, and a slow leader must
	// still be found.
	pingTimeout = 5 * time.Second
	// latencyDecayTicks is the time constant of route.peakLatency.
	latencyDecayTicks = 128
)

// checkRoutes advances the searches and reports whether any group's answer is still awaited.
func (r *Router) checkRoutes(now time.Duration) (isAwaited bool) {
	for _, route := range r.routes {
		route.peakLatency -= route.peakLatency / latencyDecayTicks
		switch {
		case route.isSearching:
			r.runSearchRound(route)
		case route.isAwaited && now-route.silentSince >= suspectAfter:
			route.redirect = route.leader
			r.startSearch(route)
		}
		isAwaited = isAwaited || route.isAwaited
	}
	return isAwaited
}

func (r *Router) startSearch(route *route) {
	if route.isSearching {
		return
	}
	route.isSearching, route.pingCount = true, 0
	route.expectAnswer(r.loop.Now())
	route.window.Suspend()
	r.startTicking()
	r.runSearchRound(route)
}

// runSearchRound pings one node, if a round is due. route.nextPingAt outlives the search, so a node
// that answers pings but refuses requests does not cause a busy loop.
func (r *Router) runSearchRound(route *route) {
	now := r.loop.Now()
	if now < route.nextPingAt {
		return
	}
	limit := maxPingDelay
	if route.callCount == 0 {
		limit = idlePingDelay
	}
	route.nextPingAt = now + r.addJitter(min(minPingDelay*time.Duration(route.pingCount+1), limit))
	route.pingCount++
	if r.maps.current == nil || route.pingCount > len(route.addresses) {
		r.refreshMap()
	}
	// Alternate, so that a stale redirect does not exclude the group's other nodes.
	if route.redirect != "" && (route.pingCount%2 == 1 || len(route.addresses) == 0) {
		r.pingRedirect(route, true)
	} else if len(route.addresses) > 0 {
		route.nextAddress++
		r.ping(route, route.addresses[route.nextAddress%len(route.addresses)], true)
	}
}

func (r *Router) pingRedirect(route *route, mayFollow bool) {
	address := route.redirect
	route.redirect = ""
	r.ping(route, address, mayFollow)
}

// ping asks address whether it leads the group. With mayFollow, one redirect is followed at once.
// A second one waits for the next round, so two stale redirects cannot form a busy loop.
func (r *Router) ping(route *route, address string, mayFollow bool) {
	sentAt := r.loop.Now()
	if sentAt < route.repingTimes[address] {
		return
	}
	route.repingTimes[address] = sentAt + repingDelay
	request := &wire.Request{Group: route.group, Body: &wire.Request_Ping{Ping: &wire.PingRequest{}}}
	r.CallNode(address, request, pingTimeout, func(response *wire.Response) {
		delete(route.repingTimes, address)
		switch {
		case !route.isSearching:
		case isFromLeader(response):
			r.adoptLeader(route, address, sentAt)
		default:
			route.recordRefusal(address, response.Error)
			if mayFollow && route.redirect != "" && route.redirect != route.leader {
				r.pingRedirect(route, false)
			}
		}
	})
}

// adoptLeader ends the search and sends address the group's calls that it does not have yet.
func (r *Router) adoptLeader(route *route, address string, pingSentAt time.Duration) {
	hasChanged := route.leader != address
	route.leader = address
	route.recordAnswer(address, pingSentAt, r.loop.Now())
	if !hasChanged {
		return
	}
	route.window.Reset()
	if r.maps.current != nil && !slices.Contains(r.maps.nodeAddresses, address) {
		r.maps.unlistedLeader = address // The search has armed the timer.
	}
	for call := range r.calls.all {
		if call.route == route && call.address != address {
			r.dispatch(call)
		} else if call.isPoll && call.request.Group == route.group && call.address != address {
			r.Cancel(call.request)
		}
	}
}
