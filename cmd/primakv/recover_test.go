package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestSummaryOfPossibleLoss(t *testing.T) {
	var replicas []*wire.ReplicaStatus
	for index := range uint32(129) {
		replicas = append(replicas, &wire.ReplicaStatus{Group: 128 - index})
	}
	require.Equal(t, `node a:1 has 129 unconfirmed replicas
If this disk is a stale copy or the other disks are lost, whatever is missing from this disk is lost:
- membership changes of the metadata group
- acknowledged commits of shards 1, 2, 3, 4, 5, 6, 7, 8 and 120 more
--json lists the last log index and term of each replica.`, summarizePossibleLoss("a:1", replicas))
	require.NotContains(t, summarizePossibleLoss("a:1", replicas[:128]), "metadata")
	require.NotContains(t, summarizePossibleLoss("a:1", replicas[128:]), "commits")
	require.Equal(t, "node a:1 has 0 unconfirmed replicas", summarizePossibleLoss("a:1", nil))
}
