package client

import (
	"context"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// This file holds the operations that only the gateway uses.

// PingShard returns once the leader of shard has answered.
func (c *Client) PingShard(ctx context.Context, shard keyspace.GroupID) error {
	return c.fetch(ctx, fetchFunc(func(done func(error)) { c.chooseCoordinator().PingShard(shard, done) }))
}

// LimitReads must precede the transaction's reads. See coordinator.Txn.LimitReads.
func (t *Txn) LimitReads(memory coordinator.ReadMemory) { t.txn.LimitReads(memory) }
