package client

import (
	"context"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// This file holds the operations that only the gateway and the outage checks use.

// CheckTimestamp implements coordinator.Coordinator.CheckTimestamp.
func (c *Client) CheckTimestamp(ctx context.Context, ts keyspace.Timestamp) error {
	return c.fetch(ctx, fetchFunc(func(done func(error)) { c.chooseCoordinator().CheckTimestamp(ts, done) }))
}

// PingShard returns once the leader of shard has answered.
func (c *Client) PingShard(ctx context.Context, shard keyspace.GroupID) error {
	return c.fetch(ctx, fetchFunc(func(done func(error)) { c.chooseCoordinator().PingShard(shard, done) }))
}

// ConfirmShard implements coordinator.Coordinator.ConfirmShard.
func (c *Client) ConfirmShard(ctx context.Context, shard keyspace.GroupID) error {
	return c.fetch(ctx, fetchFunc(func(done func(error)) { c.chooseCoordinator().ConfirmShard(shard, done) }))
}

// FindBlockingLock implements coordinator.Coordinator.FindBlockingLock.
func (c *Client) FindBlockingLock(ctx context.Context, shard keyspace.GroupID, startTS keyspace.Timestamp, access coordinator.KeyAccess) (*coordinator.Lock, error) {
	var result *coordinator.Lock
	err := c.fetch(ctx, fetchFunc(func(done func(error)) {
		c.chooseCoordinator().FindBlockingLock(shard, startTS, access, func(lock *coordinator.Lock, err error) {
			result = lock
			done(err)
		})
	}))
	if err != nil {
		return nil, err
	}
	return result, nil
}

// ReleaseSpans does not wait for the shards. See coordinator.Coordinator.ReleaseSpans.
func (c *Client) ReleaseSpans(retry coordinator.RetryState) {
	c.chooseCoordinator().ReleaseSpans(retry)
}

// LimitReads must precede the transaction's reads. See coordinator.Txn.LimitReads.
func (t *Txn) LimitReads(memory coordinator.ReadMemory) { t.txn.LimitReads(memory) }
