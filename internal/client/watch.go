package client

import (
	"context"

	"github.com/primakv/primakv/internal/coordinator"
)

// Wait returns the index of one of conditions that holds. See coordinator.Coordinator.Wait.
func (c *Client) Wait(ctx context.Context, conditions []coordinator.WatchCondition) (int, error) {
	if err := c.checkActive(ctx); err != nil {
		return 0, err
	}
	var result int
	w := c.newWaiter()
	// All watches use one coordinator, so that they share one poll per shard.
	err := c.waitForTask(ctx, w, c.workers[0].coordinator.Wait(conditions, func(index int, err error) {
		result = index
		w.done(err)
	}))
	return result, err
}

// WaitForChange implements primakv.Watch.Wait.
func (t *Txn) WaitForChange(ctx context.Context, keyRange coordinator.KeyRange) error {
	t.mutex.Lock()
	conditions := t.txn.WatchConditions(keyRange)
	t.mutex.Unlock()
	_, err := t.client.Wait(ctx, conditions)
	return err
}
