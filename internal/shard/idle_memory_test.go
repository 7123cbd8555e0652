package shard

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/wire"
)

func TestReplicasOfManyShardsKeepLittleMemoryAfterABurst(t *testing.T) {
	const shardCount, txnCount, maxReplicaSize = 1024, 64, 48 << 10
	var prewrites, aborts wire.ShardEntry
	for index := range uint64(txnCount) {
		startTS, key := (index+1)*256, fmt.Append(nil, index)
		prewrites.Commands = append(prewrites.Commands, &wire.ShardCommand{Prewrite: &wire.PrewriteRequest{StartTs: startTS, Primary: key, Mutations: []*wire.Mutation{{Key: key}}}})
		aborts.Commands = append(aborts.Commands, &wire.ShardCommand{Finalize: &wire.FinalizeRequest{StartTs: startTS, Primary: key, State: wire.TxnState_ABORTED}})
	}
	measureLiveHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	config := newHarness(t).follower.config
	config.ShardCount, config.Budgets, config.Space = shardCount, NewBudgets(16<<20), engine.NewMemory().Space(1)
	replicas, sizeBefore := make([]*Shard, shardCount), measureLiveHeap()
	for index := range replicas {
		replicas[index] = Open(config)
		for _, entry := range []*wire.ShardEntry{&prewrites, &aborts} {
			data, err := entry.MarshalVT()
			require.NoError(t, err)
			replicas[index].Apply(data, false)
		}
		require.Zero(t, replicas[index].locks.LockCount())
	}
	require.LessOrEqual(t, (measureLiveHeap()-sizeBefore)/shardCount, maxReplicaSize)
	runtime.KeepAlive(replicas)
}
