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

// ConfirmShard is PingShard, but the leader of a shard answers only after a majority has confirmed it. That of the
// metadata group answers at once.
func (c *Coordinator) ConfirmShard(shard keyspace.GroupID, done func(error)) {
	if shard == keyspace.MetadataGroup {
		c.PingShard(shard, done)
		return
	}
	// The oracle never issues this StartTS. A decided record would be reported without a confirmation.
	request := newInspectRequest(shard, TxnID{StartTS: 1, Primary: placeholderPrimary})
	c.loop.Post(func() {
		c.call(request, func(response *wire.Response) { done(convertError(shard, response.Error)) })
	})
}
