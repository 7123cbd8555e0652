package coordinator

import (
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// This file detects the outage of a shard whose requests are forwarded, which the wrapped Router does not observe.
// The probes are forwarded too, so that the clients of a slow cluster open no further connections.
// A failed probe may show only a fault of the delegate's links, so all requests for its shard go directly until a probe succeeds.

const (
	// slowCallAge is the age at which a forwarded call causes a probe of its shards.
	slowCallAge = time.Second
	// slowCancelledCallAge is the same for a cancelled call, whose caller may have a timeout below slowCallAge.
	slowCancelledCallAge = slowCallAge / 4
	// probeRetryDelay is the time from a failed probe to the next one.
	probeRetryDelay = 250 * time.Millisecond
)

// shardProbe is the state of the probes of one shard.
type shardProbe struct {
	isPending bool
	hasFailed bool // The latest one has ended with UNAVAILABLE.
	// hasDirectResponse means that the shard has served a direct call since the first failure. The wrapped Router then observes it.
	hasDirectResponse bool
}

// IsUnreachable implements Router.
func (f *forwardingRouter) IsUnreachable(group keyspace.GroupID) bool {
	return f.Router.IsUnreachable(group) || f.hasFailedProbe(group) && !f.probes[group].hasDirectResponse
}

func (f *forwardingRouter) hasFailedProbe(group keyspace.GroupID) bool {
	return f.probes[group].hasFailed && f.loadShare.isSmall()
}

// isUnreachableForDelegate reports whether shard is unreachable, or its latest forwarded probe has failed.
func (c *Coordinator) isUnreachableForDelegate(shard keyspace.GroupID) bool {
	forwarding, isForwarding := c.router.(*forwardingRouter)
	return c.router.IsUnreachable(shard) || isForwarding && forwarding.hasFailedProbe(shard)
}

func (f *forwardingRouter) callDirectlyAfterFailedProbe(request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	shard := request.Group
	f.probeShard(shard)
	f.Router.Call(request, timeout, func(response *wire.Response) {
		if probe := f.probes[shard]; probe.hasFailed && response.Error == nil {
			probe.hasDirectResponse = true
			f.probes[shard] = probe
		}
		done(response)
	})
}

// probeShardsIfSlow probes the shards of call once, if call has reached minAge.
func (f *forwardingRouter) probeShardsIfSlow(call *forwardedCall, minAge time.Duration) {
	if call.hasProbed || f.loop.Now()-call.startedAt < minAge {
		return
	}
	call.hasProbed = true
	f.probeShard(call.request.Group)
	for _, shard := range call.request.GetDelegateCommit().GetParticipants() {
		f.probeShard(shard)
	}
	for _, v := range call.request.GetDelegateCommit().GetValidations() {
		f.probeShard(v.Shard)
	}
}

// probeShard inspects an arbitrary transaction, because a Delegate forwards no ping.
func (f *forwardingRouter) probeShard(shard keyspace.GroupID) {
	probe := f.probes[shard]
	if probe.isPending || shard == keyspace.MetadataGroup {
		return
	}
	if f.probes == nil {
		f.probes = map[keyspace.GroupID]shardProbe{}
	}
	probe.isPending = true
	f.probes[shard] = probe
	request := newInspectRequest(shard, TxnID{StartTS: keyspace.TimestampStep, Primary: placeholderPrimary})
	f.forwardCall(request, RequestTimeout, func(response *wire.Response) {
		if response.Error.GetCode() == wire.ErrorCode_UNAVAILABLE {
			f.probes[shard] = shardProbe{hasFailed: true, hasDirectResponse: f.probes[shard].hasDirectResponse}
			f.loop.After(probeRetryDelay, func() { f.repeatFailedProbe(shard) })
		} else {
			delete(f.probes, shard)
		}
	})
}

// repeatFailedProbe lets IsUnreachable become false without a call to shard, which its callers may avoid.
func (f *forwardingRouter) repeatFailedProbe(shard keyspace.GroupID) {
	if f.hasFailedProbe(shard) {
		f.probeShard(shard)
	} else if !f.probes[shard].isPending {
		delete(f.probes, shard) // A client that no longer forwards relies on the wrapped Router.
	}
}
