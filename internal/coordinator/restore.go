package coordinator

import (
	"cmp"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// DisableForwarding makes all coordinators with the same Config.LoadShare, which must be set, use no
// Delegate. A delegate acts for applications, and so obtains no timestamp during a restore.
func (c *Coordinator) DisableForwarding() { c.loadShare.disable() }

// SetRequestTimeout replaces RequestTimeout for later requests. It requires DisableForwarding.
func (c *Coordinator) SetRequestTimeout(timeout time.Duration) {
	c.loop.Post(func() { c.requestTimeout = timeout })
}

// SetRestoreState stores state if its version follows the current one, and passes the resulting state
// to done. See wire.RestoreState.
func (c *Coordinator) SetRestoreState(state *wire.RestoreState, done func(*wire.RestoreState, error)) {
	request := &wire.Request{Group: keyspace.MetadataGroup, Body: &wire.Request_SetRestoreState{SetRestoreState: state}}
	c.loop.Post(func() {
		c.call(request, func(response *wire.Response) {
			done(cmp.Or(response.GetRestoreState(), new(wire.RestoreState)), convertError(keyspace.MetadataGroup, response.Error))
		})
	})
}

// SetPin calls done(nil) once the metadata leader has accepted pin.
func (c *Coordinator) SetPin(pin *wire.PinRequest, done func(error)) {
	c.loop.Post(func() {
		c.call(newPinRequest(pin), func(response *wire.Response) { done(convertError(keyspace.MetadataGroup, response.Error)) })
	})
}

// FenceShards calls done(nil) once no transaction that began before the call can take another lock.
func (c *Coordinator) FenceShards(done func(error)) {
	c.loop.Post(func() {
		c.getTimestamp(func(ts keyspace.Timestamp, firstErr error) {
			if firstErr != nil {
				done(firstErr)
				return
			}
			pendingCount, body := c.shardCount, &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: ts}}
			for index := range c.shardCount {
				shard := keyspace.GroupID(index + 1)
				c.call(&wire.Request{Group: shard, Body: body}, func(response *wire.Response) {
					firstErr = cmp.Or(firstErr, convertError(shard, response.Error))
					if pendingCount--; pendingCount == 0 {
						done(firstErr)
					}
				})
			}
		})
	})
}
