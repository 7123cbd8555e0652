package coordinator

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// DisableForwarding makes all coordinators with the same Config.LoadShare, which must be set, use no
// Delegate. A delegate acts for applications, and so obtains no timestamp during a restore.
func (c *Coordinator) DisableForwarding() { c.loadShare.disable() }

// SetRestoreState calls done(nil) once the metadata group has committed state or a later one.
func (c *Coordinator) SetRestoreState(state *wire.RestoreState, done func(error)) {
	request := &wire.Request{Group: keyspace.MetadataGroup, Body: &wire.Request_SetRestoreState{SetRestoreState: state}}
	c.loop.Post(func() {
		c.call(request, func(response *wire.Response) { done(convertError(keyspace.MetadataGroup, response.Error)) })
	})
}
