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
	receiver := new(router.Receiver)
	c.pool = transport.NewPool(transport.PoolConfig{Receiver: receiver})
	c.router = router.New(router.Config{Loop: c.loop, Sender: c.pool, Seeds: endpoints})
	receiver.Router = c.router
	return c
}

// close requires that no call is in progress.
func (c *caller) close() {
	c.loop.Stop()
	c.pool.Close()
}

func (c *caller) callLeader(request *wire.Request) *wire.Response {
	responses := make(chan *wire.Response, 1)
	c.loop.Post(func() {
		c.router.Call(request, coordinator.RequestTimeout, func(response *wire.Response) { responses <- response })
	})
	return <-responses
}
