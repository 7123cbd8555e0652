package client

import (
	"context"

	"github.com/primakv/primakv/api/wire"
)

// IgnoreRestore lets the later transactions of c run while a restore is unfinished.
func (c *Client) IgnoreRestore() {
	for _, w := range c.workers {
		w.coordinator.DisableForwarding()
		w.loop.Post(w.router.IgnoreRestore)
	}
}

// SetRestoreState returns once the metadata group has committed state or a later one.
func (c *Client) SetRestoreState(ctx context.Context, state *wire.RestoreState) error {
	w := c.newWaiter()
	c.chooseCoordinator().SetRestoreState(state, w.done)
	_, err := c.wait(ctx, w)
	return err
}
