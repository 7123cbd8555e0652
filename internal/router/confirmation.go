package router

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// minRoundTrip is the round trip below which the saved time is not worth the extra messages.
	minRoundTrip = time.Millisecond
	// minSharedCount timestamps share those messages well enough at any round trip.
	minSharedCount = 16
	// confirmationPause is how long a router relies on the oracle after a failed confirmation.
	confirmationPause = 2 * time.Second
)

// confirmation obtains timestamps in one round trip instead of two, by asking the other replicas
// for their terms in parallel with the oracle. If a majority is still in the oracle's term after the
// start, no later leader has issued a timestamp before it. See journal/oracle-confirmation.md.
type confirmation struct {
	router             *Router
	request            *wire.GetTimestampsRequest
	startedAt, timeout time.Duration
	done               func(*wire.Response) // Nil once the confirmation has ended.

	response         *wire.Response // The oracle's, or nil.
	terms            []*wire.ReplicaTerm
	pendingTermCount int
}

// ExpediteTimestamp makes the next request to the oracle use a confirmation at any round trip.
func (r *Router) ExpediteTimestamp() { r.timestamps.isExpedited = true }

// callOracle passes done a response whose timestamps, if it has any, come from a confirmed leader.
func (r *Router) callOracle(request *wire.GetTimestampsRequest, timeout time.Duration, done func(*wire.Response)) {
	route := r.findRoute(keyspace.MetadataGroup)
	isWorthwhile := !r.timestamps.isOracleNear || request.Count >= minSharedCount || r.timestamps.isExpedited
	r.timestamps.isExpedited = false
	if !isWorthwhile || r.maps.current == nil || route.leader == "" || r.loop.Now() < r.timestamps.confirmationPauseEnd {
		r.Call(r.newTimestampsRequest(request, false), timeout, done)
		return
	}
	c := &confirmation{router: r, request: request, startedAt: r.loop.Now(), timeout: timeout, done: done}
	r.Call(r.newTimestampsRequest(request, true), timeout, c.handleResponse)
	for _, address := range route.addresses {
		if address != route.leader {
			c.pendingTermCount++
			getTerm := &wire.Request{Group: keyspace.MetadataGroup, Body: &wire.Request_GetTerm{GetTerm: &wire.GetTermRequest{}}}
			// The timeout delays a timestamp while only the oracle's leader is reachable.
			r.CallNode(address, getTerm, r.getSuspicionDelay(), c.handleTerm)
		}
	}
}

func (r *Router) newTimestampsRequest(request *wire.GetTimestampsRequest, senderConfirms bool) *wire.Request {
	body := request.CloneVT()
	body.SenderConfirms, body.SplitCount = senderConfirms, r.GetLayout().SplitCount()
	return &wire.Request{Group: keyspace.MetadataGroup, Body: &wire.Request_GetTimestamps{GetTimestamps: body}}
}

func (c *confirmation) handleResponse(response *wire.Response) {
	if r := c.router; response.Error == nil && r.loop.Now()-c.startedAt < minRoundTrip {
		r.timestamps.isOracleNear = true
	}
	c.response = response
	c.advance()
}

func (c *confirmation) handleTerm(response *wire.Response) {
	c.pendingTermCount--
	if term := response.GetTerm(); term != nil {
		c.terms = append(c.terms, term)
	}
	c.advance()
}

func (c *confirmation) advance() {
	done, r := c.done, c.router
	if done == nil || c.response == nil {
		return
	}
	// A response without a leader is a failure, or comes from an oracle that has confirmed itself.
	switch leader := c.response.GetTimestamps().GetLeader(); {
	case leader == nil || c.hasMajority(leader):
		c.done = nil
		done(c.response)
	case c.pendingTermCount == 0:
		c.done = nil
		r.timestamps.confirmationPauseEnd = r.loop.Now() + confirmationPause
		r.Call(r.newTimestampsRequest(c.request, false), c.timeout, done) // Each timestampWaiter has its own timeout.
	}
}

func (c *confirmation) hasMajority(leader *wire.ReplicaTerm) bool {
	count := 0
	for _, voter := range leader.Voters {
		confirms := func(term *wire.ReplicaTerm) bool {
			return term.ReplicaId == voter && term.Term == leader.Term && term.FenceTerm == leader.FenceTerm && term.FenceIndex == leader.FenceIndex
		}
		if confirms(leader) || slices.ContainsFunc(c.terms, confirms) {
			count++
		}
	}
	return count > len(leader.Voters)/2
}
