package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/internal/wire"
)

// authenticate returns the role of a connection's peer. Without TLS, every peer has a node's rights.
func authenticate(state *tls.ConnectionState) (security.Role, error) {
	if state == nil {
		return security.RoleNode, nil
	}
	role := security.RoleOf(state)
	if role == security.RoleNone {
		return role, errors.New("the connection has no verified node, admin or client certificate")
	}
	return role, nil
}

// authorizeFrame removes from frame, and answers, the requests that role may not send. Raft
// messages have no response, so forbidden ones are an error that ends the connection.
func authorizeFrame(frame *wire.Frame, role security.Role, responder rpc.Responder) error {
	if role != security.RoleNode && len(frame.RaftMessages) > 0 {
		return fmt.Errorf("%w: Raft messages need a node certificate, but the role is %s", errProtocol, role)
	}
	if role != security.RoleClient {
		return nil
	}
	frame.Requests = slices.DeleteFunc(frame.Requests, func(request *wire.Request) bool {
		failure := authorizeClientRequest(request)
		if failure != nil {
			rpc.Call{Request: request, Responder: responder}.Fail(failure)
		}
		return failure != nil
	})
	return nil
}

// authorizeClientRequest also covers a relayed request, which its relay passes on with the rights of a node.
func authorizeClientRequest(request *wire.Request) *wire.Error {
	switch body := request.Body.(type) {
	case *wire.Request_Admin, *wire.Request_Settlement:
		return rpc.Errorf(wire.ErrorCode_PERMISSION_DENIED, "administrative requests need an admin or node certificate, but the role is client")
	case *wire.Request_GetTimestamps:
		// A client could otherwise exhaust the oracle's timestamps.
		if above := body.GetTimestamps.GetAbove(); above != 0 {
			return rpc.Errorf(wire.ErrorCode_PERMISSION_DENIED, "a timestamp above %d needs an admin or node certificate, but the role is client", above)
		}
	}
	return nil
}
