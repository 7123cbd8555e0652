package router

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// The replicas that a recovery has replaced may form a majority with outdated data. This file refuses such an oracle,
// and lets the current one refuse such a shard.

// minRecoveryJump separates the timestamps from before a recovery of the metadata group from later ones. It is far
// more than concurrent requests can differ by, or two recoveries that do not know of each other.
const minRecoveryJump = keyspace.RecoveryTimestampSkip / 2

// ReadTimestamp returns the first timestamp in response. It refuses one from before a recovery that an earlier
// response has followed.
func (r *Router) ReadTimestamp(response *wire.Response) (keyspace.Timestamp, *wire.Error) {
	if response.Error != nil {
		return 0, response.Error
	}
	first, recovered := response.GetTimestamps().GetFirst(), r.timestamps.recoveredTS.Load()
	switch {
	case first > recovered+minRecoveryJump:
		r.timestamps.recoveredTS.CompareAndSwap(recovered, first)
	case first+minRecoveryJump < recovered:
		return 0, rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "the oracle returned timestamp %d after %d, so its nodes have the state from before `primakv recover`; "+
			"start the recovered node, or restart this process to accept that state", first, recovered)
	}
	return first, nil
}

// ShardLeader describes a leader that asks for a timestamp.
type ShardLeader struct {
	Shard keyspace.GroupID
	Epoch uint64 // Of its term.
	// Supersede receives a later epoch that the shard has announced.
	Supersede func(epoch uint64)
}

// supersedeLeaders passes each of epochs to the leaders of its shard, and returns the failure for the whole batch.
func (b *timestampBatch) supersedeLeaders(epochs []*wire.ShardEpoch) *wire.Error {
	for _, later := range epochs {
		for _, waiter := range b.waiters {
			if leader := waiter.leader; leader != nil && leader.Shard == later.Shard {
				leader.Supersede(later.Epoch)
			}
		}
	}
	return rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "the oracle refused a request that included a leader of shard %d from before epoch %d", epochs[0].Shard, epochs[0].Epoch)
}
