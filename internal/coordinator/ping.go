package coordinator

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// PingShard calls done(nil) once the leader of shard has answered. A caller may stop waiting for done.
func (c *Coordinator) PingShard(shard keyspace.GroupID, done func(error)) {
	c.loop.Post(func() {
		c.call(&wire.Request{Group: shard, Body: &wire.Request_Ping{Ping: new(wire.PingRequest)}}, func(response *wire.Response) {
			done(convertError(shard, response.Error))
		})
	})
}
