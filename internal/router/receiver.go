package router

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/rpc"
)

// Receiver passes the events of a Sender to its only router. Router is set after the Sender is
// created and before it is used.
type Receiver struct{ Router *Router }

var _ rpc.Receiver = (*Receiver)(nil)

// ReceiveResponses implements rpc.Receiver.
func (r *Receiver) ReceiveResponses(address string, responses []*wire.Response) {
	r.Router.loop.Post(func() { r.Router.HandleResponses(address, responses) })
}

// ReceiveDisconnect implements rpc.Receiver.
func (r *Receiver) ReceiveDisconnect(address string, cause error) {
	r.Router.loop.Post(func() { r.Router.HandleDisconnect(address, cause) })
}
