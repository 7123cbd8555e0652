package coordinator

import (
	"time"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// maxForwardedSize is the size, in bytes, above which a request fills its own packets.
const maxForwardedSize = 64 << 10

// forwardingRouter sends the requests of a client with a small LoadShare to one Delegate, so that they
// share one connection. Polls stay direct. See journal/many-clients.md.
//
// The delegate is the node that leads a random shard. The wrapped Router therefore replaces one that
// fails, and one whose leaderships move because it is slow or stops.
type forwardingRouter struct {
	Router
	loop       eventloop.Loop
	shardCount int
	loadShare  *LoadShare

	delegateShard    keyspace.GroupID // 0 until a request is forwarded.
	calls            list[forwardedCall]
	callsByRequest   map[*wire.Request]*forwardedCall
	isCheckScheduled bool
	probes           map[keyspace.GroupID]shardProbe // Of the shards with a pending or failed one.
}

type forwardedCall struct {
	request, envelope *wire.Request
	done              func(*wire.Response)
	node              listNode[forwardedCall]
	deadline          time.Duration // After it, the call moves to no other delegateShard. 0 after Cancel.
	timeout           time.Duration
	needsResend       bool // The envelope was cancelled because delegateShard has changed or is unreachable.
	startedAt         time.Duration
	hasProbed         bool   // See probeShardsIfSlow.
	onResend          func() // See NotifyOnResend.
}

// shouldForward excludes a shard whose probe has failed. The client may reach it although the delegate does not, and its window must count new work.
func (f *forwardingRouter) shouldForward(request *wire.Request) bool {
	return request.GetDelegateCommit() != nil ||
		f.loadShare.isSmall() && isForwardable(request) && request.SizeVT() <= maxForwardedSize && !f.hasFailedProbe(request.Group)
}

func (f *forwardingRouter) newEnvelope(request *wire.Request, timeout time.Duration) *wire.Request {
	if f.delegateShard == 0 {
		f.delegateShard = keyspace.GroupID(1 + f.loop.Rand().IntN(f.shardCount))
	}
	isPinRenewal := request.GetPin() != nil && !request.GetPin().Release
	body := &wire.ForwardRequest{TimeoutMs: countMilliseconds(timeout), IsHeartbeat: request.GetHeartbeat() != nil || isPinRenewal}
	body.Request, _ = request.MarshalVT() // The generated encoder never fails.
	return &wire.Request{Group: f.delegateShard, Body: &wire.Request_Forward{Forward: body}}
}

// Send implements rpc.Caller.
func (f *forwardingRouter) Send(request *wire.Request) {
	if f.shouldForward(request) {
		request = f.newEnvelope(request, 0)
	}
	f.Router.Send(request)
}

// Call implements rpc.Caller.
func (f *forwardingRouter) Call(request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	switch {
	case f.shouldForward(request):
		f.forwardCall(request, timeout, done)
	case f.hasFailedProbe(request.Group):
		f.callDirectlyAfterFailedProbe(request, timeout, done)
	default:
		f.Router.Call(request, timeout, done)
	}
}

// GetTimestamp implements rpc.Caller.
func (f *forwardingRouter) GetTimestamp(above keyspace.Timestamp, timeout time.Duration, done func(keyspace.Timestamp, *wire.Error)) {
	if above != 0 || !f.loadShare.isSmall() {
		f.Router.GetTimestamp(above, timeout, done)
		return
	}
	request := &wire.Request{Group: keyspace.MetadataGroup, Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}}
	f.forwardCall(request, timeout, func(response *wire.Response) { done(f.ReadTimestamp(response)) })
}

// Cancel implements Router. The delegate may still deliver request.
func (f *forwardingRouter) Cancel(request *wire.Request) {
	if call := f.callsByRequest[request]; call != nil {
		f.probeShardsIfSlow(call, slowCancelledCallAge)
		call.needsResend, call.deadline, request = false, 0, call.envelope
	}
	f.Router.Cancel(request)
}

// NotifyOnResend implements Router.
func (f *forwardingRouter) NotifyOnResend(request *wire.Request, notify func()) {
	if call := f.callsByRequest[request]; call != nil {
		call.onResend, request = notify, call.envelope
	}
	f.Router.NotifyOnResend(request, notify)
}

// GetDelayReason implements Router.
func (f *forwardingRouter) GetDelayReason(request *wire.Request) string {
	if call := f.callsByRequest[request]; call != nil {
		request = call.envelope
	}
	return f.Router.GetDelayReason(request)
}

func (f *forwardingRouter) forwardCall(request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	call := &forwardedCall{request: request, envelope: f.newEnvelope(request, timeout), done: done, timeout: timeout, deadline: f.loop.Now() + timeout}
	call.startedAt = f.loop.Now()
	if f.callsByRequest == nil {
		f.callsByRequest = map[*wire.Request]*forwardedCall{}
	}
	f.callsByRequest[request] = call
	f.calls.pushBack(&call.node, call)
	f.scheduleCheck()
	f.sendEnvelope(call)
}

func (f *forwardingRouter) sendEnvelope(call *forwardedCall) {
	call.envelope.Group, call.needsResend = f.delegateShard, false
	f.Router.Call(call.envelope, call.deadline-f.loop.Now(), func(response *wire.Response) {
		if call.needsResend && call.onResend != nil {
			call.onResend()
		}
		if call.needsResend && !f.shouldBypassDelegate(call) {
			f.sendEnvelope(call)
			return
		}
		f.calls.remove(&call.node)
		delete(f.callsByRequest, call.request)
		// A delegate without memory has not passed the request on. Its refusal is not that of the request's shard.
		isRefused := response.Error.GetCode() == wire.ErrorCode_OVERLOADED && call.request.GetDelegateCommit() == nil
		switch {
		case call.needsResend:
			f.Router.Call(call.request, call.deadline-f.loop.Now(), call.done)
		case isRefused && call.deadline != 0:
			f.Router.Call(call.request, call.timeout, call.done)
			f.Router.NotifyOnResend(call.request, call.onResend)
		default:
			call.done(unwrapResponse(response))
		}
	})
}

// shouldBypassDelegate reports whether call is for the metadata group, which may have a leader although no shard has one.
func (f *forwardingRouter) shouldBypassDelegate(call *forwardedCall) bool {
	return call.request.Group == keyspace.MetadataGroup && f.Router.IsUnreachable(f.delegateShard)
}

func unwrapResponse(envelope *wire.Response) *wire.Response {
	if envelope.Error != nil {
		return envelope
	}
	response := new(wire.Response)
	if body, ok := envelope.Body.(*wire.Response_Forwarded); !ok || response.UnmarshalVTUnsafe(body.Forwarded) != nil {
		return &wire.Response{Error: rpc.Errorf(wire.ErrorCode_INVARIANT_VIOLATION, "the response to a forwarded request is malformed")}
	}
	return response
}

func (f *forwardingRouter) scheduleCheck() {
	if !f.isCheckScheduled && !f.calls.isEmpty() {
		f.isCheckScheduled = true
		f.loop.After(progressInterval, f.checkDelegateShard)
	}
}

// checkDelegateShard replaces a shard that has no leader, so that it delays no transaction on other shards.
// It ignores the probes, which all fail while the delegate is unavailable.
func (f *forwardingRouter) checkDelegateShard() {
	for range f.shardCount {
		if !f.Router.IsUnreachable(f.delegateShard) {
			break
		}
		f.delegateShard = f.delegateShard%keyspace.GroupID(f.shardCount) + 1
	}
	for call := range f.calls.iterate {
		f.probeShardsIfSlow(call, slowCallAge)
		if (call.envelope.Group != f.delegateShard || f.shouldBypassDelegate(call)) && f.loop.Now() < call.deadline {
			call.needsResend = true
			f.Router.Cancel(call.envelope)
		}
	}
	f.isCheckScheduled = false
	f.scheduleCheck()
}
