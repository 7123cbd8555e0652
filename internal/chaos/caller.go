package chaos

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/transport"
)

// caller sends single protocol requests, which the public client would only send as part of a sequence.
type caller struct {
	loop   *eventloop.Runner
	pool   *transport.Pool
	router *router.Router // Used on loop only.
}

func dialCaller(endpoints []string) *caller {
	c := &caller{loop: eventloop.StartRunner()}
	c.pool = transport.NewPool(transport.PoolConfig{Receiver: c})
	c.router = router.New(router.Config{Loop: c.loop, Sender: c.pool, Seeds: endpoints})
	return c
}

// close requires that no call is in progress.
func (c *caller) close() {
	c.loop.Stop()
	c.pool.Close()
}

// ReceiveResponses implements rpc.Receiver.
func (c *caller) ReceiveResponses(address string, responses []*wire.Response) {
	c.loop.Post(func() { c.router.HandleResponses(address, responses) })
}

// ReceiveDisconnect implements rpc.Receiver.
func (c *caller) ReceiveDisconnect(address string, cause error) {
	c.loop.Post(func() { c.router.HandleDisconnect(address, cause) })
}

func (c *caller) callLeader(request *wire.Request) *wire.Response {
	responses := make(chan *wire.Response, 1)
	c.loop.Post(func() {
		c.router.Call(request, coordinator.RequestTimeout, func(response *wire.Response) { responses <- response })
	})
	return <-responses
}
