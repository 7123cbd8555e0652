package metadata

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
)

// A forced election may have only one of a shard's replicas, so the others can form a majority that knows nothing of it.
// The shard announces its new epoch before it accepts a prewrite, and its leaders in earlier epochs then get no timestamp.

// findShardEpoch searches state.ShardEpochs, which is in ascending order of shard.
func (g *Group) findShardEpoch(shard keyspace.GroupID) (index int, found bool) {
	return slices.BinarySearchFunc(g.state.ShardEpochs, shard, func(stored *wire.ShardEpoch, shard keyspace.GroupID) int { return cmp.Compare(stored.Shard, shard) })
}

// getShardEpoch returns the highest committed epoch of shard, or 0.
func (g *Group) getShardEpoch(shard keyspace.GroupID) uint64 {
	if index, found := g.findShardEpoch(shard); found {
		return g.state.ShardEpochs[index].Epoch
	}
	return 0
}

func (g *Group) raiseShardEpoch(announced *wire.ShardEpoch) {
	if index, found := g.findShardEpoch(announced.Shard); !found {
		g.state.ShardEpochs = slices.Insert(g.state.ShardEpochs, index, announced)
	} else if announced.Epoch > g.state.ShardEpochs[index].Epoch {
		g.state.ShardEpochs[index] = announced
	}
}

// hasShardEpoch reports whether announced, which may be nil, needs no further entry.
func (g *Group) hasShardEpoch(announced *wire.ShardEpoch) bool {
	return announced.GetEpoch() <= g.getShardEpoch(announced.GetShard())
}

func (l *leader) handleGetTimestamps(call rpc.Call, request *wire.GetTimestampsRequest) {
	if !l.isRestoreChecked() && !request.GetIgnoresRestore() {
		call.Fail(newRestoreCheckError())
		return
	}
	var laterEpochs []*wire.ShardEpoch
	for _, sender := range request.GetLeaderEpochs() {
		if epoch := l.getShardEpoch(sender.GetShard()); epoch > sender.GetEpoch() {
			laterEpochs = append(laterEpochs, &wire.ShardEpoch{Shard: sender.GetShard(), Epoch: epoch})
		}
	}
	if laterEpochs == nil {
		l.oracle.HandleCall(call)
		return
	}
	call.Reply(&wire.Response{Body: &wire.Response_Timestamps{Timestamps: &wire.GetTimestampsResponse{LaterEpochs: laterEpochs}}})
}
