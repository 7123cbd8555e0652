package metadata

import (
	"cmp"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A forced election may have only one of a shard's replicas, so the others can form a majority that knows nothing of it.
// The shard announces its new epoch before it accepts a prewrite, and its leaders in earlier epochs then get no timestamp.
// The epochs are part of the cluster map, which every node stores, so they outlast a forced election of the metadata group.
// If no node with the latest map was reachable then, the reports of the shard's replicas supply them again.

func findShardEpoch(clusterMap *wire.ClusterMap, shard keyspace.GroupID) (index int, found bool) {
	return slices.BinarySearchFunc(clusterMap.GetShardEpochs(), shard, func(stored *wire.ShardEpoch, shard keyspace.GroupID) int { return cmp.Compare(stored.Shard, shard) })
}

// getShardEpoch returns the highest epoch of shard in clusterMap, or 0.
func getShardEpoch(clusterMap *wire.ClusterMap, shard keyspace.GroupID) uint64 {
	if index, found := findShardEpoch(clusterMap, shard); found {
		return clusterMap.ShardEpochs[index].Epoch
	}
	return 0
}

// raiseShardEpoch proposes epoch, unless the map has it or a later one.
func (l *leader) raiseShardEpoch(shard keyspace.GroupID, epoch uint64) {
	if epoch <= getShardEpoch(l.latestMap, shard) {
		return
	}
	l.editMap(func(next *wire.ClusterMap) {
		if index, found := findShardEpoch(next, shard); found {
			next.ShardEpochs[index].Epoch = epoch
		} else {
			next.ShardEpochs = slices.Insert(next.ShardEpochs, index, &wire.ShardEpoch{Shard: shard, Epoch: epoch})
		}
	})
}

// hasShardEpoch reports whether announced, which may be nil, is committed.
func (l *leader) hasShardEpoch(announced *wire.ShardEpoch) bool {
	return announced.GetEpoch() <= getShardEpoch(l.state.ClusterMap, announced.GetShard())
}

func (l *leader) handleGetTimestamps(call rpc.Call, request *wire.GetTimestampsRequest) {
	if !l.isRestoreChecked() && !request.GetIgnoresRestore() {
		call.Fail(newRestoreCheckError())
		return
	}
	var laterEpochs []*wire.ShardEpoch
	for _, sender := range request.GetLeaderEpochs() {
		if epoch := getShardEpoch(l.latestMap, sender.GetShard()); epoch > sender.GetEpoch() {
			laterEpochs = append(laterEpochs, &wire.ShardEpoch{Shard: sender.GetShard(), Epoch: epoch})
		}
	}
	if laterEpochs == nil {
		l.oracle.HandleCall(call)
		return
	}
	call.Reply(&wire.Response{Body: &wire.Response_Timestamps{Timestamps: &wire.GetTimestampsResponse{LaterEpochs: laterEpochs}}})
}
