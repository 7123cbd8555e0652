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

// Fence is the result of FenceShards.
type Fence struct {
	TS         keyspace.Timestamp
	RestoreEnd keyspace.Timestamp // The highest wire.Watermarks.RestoreEnd of any shard.
	Epochs     []uint64           // The wire.FenceResponse.Epoch of each shard, in ascending order of shard.
}

// LoadProgress holds the values to which a fence raises the wire.Watermarks of a restore. The zero value raises none.
type LoadProgress struct {
	Load, End keyspace.Timestamp
	Checksum  uint64
}

// FenceShards calls done without an error once no transaction that began before the call can take another
// lock. Each shard also records progress.
func (c *Coordinator) FenceShards(progress LoadProgress, done func(Fence, error)) {
	c.loop.Post(func() {
		c.getTimestamp(func(ts keyspace.Timestamp, firstErr error) {
			if firstErr != nil {
				done(Fence{}, firstErr)
				return
			}
			fence := Fence{TS: ts, Epochs: make([]uint64, c.shardCount)}
			request := &wire.FenceRequest{Ts: ts, RestoreLoad: progress.Load, RestoreEnd: progress.End, RestoreChecksum: progress.Checksum}
			pendingCount, body := c.shardCount, &wire.Request_Fence{Fence: request}
			for index := range c.shardCount {
				shard := keyspace.GroupID(index + 1)
				c.call(&wire.Request{Group: shard, Body: body}, func(response *wire.Response) {
					firstErr = cmp.Or(firstErr, convertError(shard, response.Error))
					fence.RestoreEnd = max(fence.RestoreEnd, response.GetFence().GetRestoreEnd())
					fence.Epochs[index] = response.GetFence().GetEpoch()
					if pendingCount--; pendingCount == 0 {
						done(fence, firstErr)
					}
				})
			}
		})
	})
}
