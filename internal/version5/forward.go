package version5

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A lightly loaded client of version 5 wraps each request in a wire.ForwardRequest, the envelope, and
// sends that to the leader of a shard of its choice. Its router handles the errors of the envelope,
// such as a redirect or a progress report. Its coordinator gets the response inside it.

// minLargeResponseSize is the size, in bytes, from which a response needs room on its connection.
const minLargeResponseSize = 64 << 10

// Proxy serves the requests that have a ProxyShard.
type Proxy interface{ HandleCall(call rpc.Call) }

// IsForProxy reports whether request is an envelope that has reached its last node.
func IsForProxy(request *wire.Request) bool { return request.GetForward() != nil && !request.Relay }

// PassToProxy makes proxy serve call, for whose request IsForProxy holds. The proxy decides which
// requests a client may send.
func PassToProxy(call rpc.Call, proxy Proxy) {
	request, failure := unwrapRequest(call.Request)
	if failure != nil {
		call.Fail(failure)
		return
	}
	proxy.HandleCall(rpc.Call{Request: request, Responder: envelopeResponder{call.Responder}})
}

func unwrapRequest(envelope *wire.Request) (*wire.Request, *wire.Error) {
	forward, inner := envelope.GetForward(), new(wire.Request)
	if size := len(forward.Request); size > rpc.MaxProxiedSize {
		return nil, rpc.Errorf(wire.ErrorCode_TOO_LARGE,
			"a forwarded request has %d bytes, the limit is %d", size, rpc.MaxProxiedSize)
	}
	if envelope.Group == keyspace.MetadataGroup {
		return nil, rpc.Errorf(wire.ErrorCode_INVALID_REQUEST,
			"a forwarded request names the metadata group, expected a shard")
	}
	if err := inner.UnmarshalVTUnsafe(forward.Request); err != nil {
		return nil, rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "decode a forwarded request: %v", err)
	}
	request := &wire.Request{
		Id: envelope.Id, Group: inner.Group, Body: inner.Body, TimestampProof: envelope.TimestampProof,
		ProxyShard: envelope.Group, ProxyTimeoutMs: forward.TimeoutMs,
	}
	if commit := inner.GetDelegateCommit(); commit != nil {
		// The client repeats the envelope at any node, and believes a result of ABORTED. If one run
		// reported an abort without the primary, another could still commit.
		commit.IsRepeatable = true
		request.Body = &wire.Request_ProxyCommit{ProxyCommit: commit}
	}
	return request, nil
}

// envelopeResponder translates the responses of a proxy. Those of one connection are equal.
type envelopeResponder struct{ connection rpc.Responder }

// Respond implements rpc.Responder.
func (r envelopeResponder) Respond(response *wire.Response) {
	envelope := wrapResponse(response)
	if len(envelope.GetForwarded()) >= minLargeResponseSize && loadcontrol.IsFull(r.connection) {
		// The transport does the same for a result that it can see. The client repeats the read.
		failure := rpc.Errorf(wire.ErrorCode_BLOCKED, "the connection has too many unsent responses")
		envelope = &wire.Response{Error: failure}
	}
	envelope.Id = response.Id
	r.connection.Respond(envelope)
}

func wrapResponse(response *wire.Response) *wire.Response {
	code, result := response.Error.GetCode(), response.GetProxyCommit()
	isRefusal := response.ProxyEpoch == 0
	inner := &wire.Response{Error: response.Error, Body: response.Body}
	switch {
	case isRefusal, code == wire.ErrorCode_QUEUED, code == wire.ErrorCode_BLOCKED:
		return &wire.Response{Error: response.Error}
	case result.GetCause().GetCode() == wire.ErrorCode_NOT_LEADER: // Another node completes the commit.
		return &wire.Response{Error: result.Cause}
	case result != nil:
		inner.Body = &wire.Response_DelegateCommit{DelegateCommit: &wire.ProxyCommitResponse{
			State: result.State, CommitTs: result.CommitTs, UnusedTs: result.UnusedTs,
			Cause: result.Cause, CauseGroup: result.CauseGroup,
		}}
		if result.State == wire.TxnState_NONE { // The client aborts, and reports this error.
			inner.Error = result.Cause
		}
	}
	encoded, _ := inner.MarshalVT() // The generated encoder never fails.
	return &wire.Response{
		TimestampProof: response.TimestampProof, Body: &wire.Response_Forwarded{Forwarded: encoded},
	}
}
