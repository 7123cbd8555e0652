package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

// A node of cluster version 4 reads only a state that is one value.
func TestCheckpointSplitsTheLocksOfManyKeysOnlyFromVersion5(t *testing.T) {
	const keyCount, valueSize = 10_000, 80
	for version, isSplit := range map[clusterversion.Version]bool{clusterversion.Version5 - 1: false, clusterversion.Version5: true} {
		h := newHarness(t)
		space := h.follower.config.Space
		prewrite := &wire.PrewriteRequest{StartTs: 256, Primary: []byte("primary"), Participants: []uint32{h.follower.config.Group}}
		for index := range keyCount {
			prewrite.Mutations = append(prewrite.Mutations, &wire.Mutation{Key: fmt.Appendf(nil, "%05d", index), Value: make([]byte, valueSize)})
		}
		entry, err := (&wire.ShardEntry{Commands: []*wire.ShardCommand{{ClusterVersion: version}, {Prewrite: prewrite}}}).MarshalVT()
		require.NoError(t, err)
		h.follower.Apply(entry, false)
		write, end := h.follower.BeginCheckpoint()
		batch := space.NewBatch()
		write(batch)
		batch.Commit()
		end()

		largestSize, iterator := 0, space.NewIterator(nil, nil)
		for ok := iterator.First(); ok; ok = iterator.Next() {
			largestSize = max(largestSize, len(iterator.Value()))
		}
		iterator.Close()
		require.Equal(t, isSplit, largestSize < keyCount*valueSize/10, "version %d has a value of %d bytes", version, largestSize)
		require.Equal(t, keyCount, h.openShard(space).locks.LockCount())
	}
}
