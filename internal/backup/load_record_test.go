package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/caller"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// After a forced election, the metadata group rebuilds the restore state from the answer of any shard.
func TestEveryShardReportsTheLoadUntilItEnds(t *testing.T) {
	endpoints := startNodes(t)
	restorer, shardCaller := openClient(t, endpoints), caller.Dial(endpoints, nil)
	defer shardCaller.Close()
	listFences := func() (fences []*wire.FenceResponse) {
		for index := range restorer.ShardCount() {
			request := &wire.Request{Group: keyspace.GroupID(index + 1), Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: 1}}}
			response, _ := shardCaller.CallLeader(t.Context(), request, time.Minute) // A failure leaves a nil element.
			fences = append(fences, response.GetFence())
		}
		return fences
	}
	file := openEntries(t, map[string]string{"key": "value"})
	var loadingFences []*wire.FenceResponse
	require.NoError(t, file.Restore(t.Context(), restorer, newOptions(func() { loadingFences = listFences() })))
	for index, finalFence := range listFences() {
		require.Greater(t, loadingFences[index].GetRestoreLoad(), loadingFences[index].GetRestoreEnd())
		require.Equal(t, file.Checksum, loadingFences[index].GetRestoreChecksum())
		require.Equal(t, loadingFences[index].GetRestoreLoad(), finalFence.GetRestoreEnd())
	}
}
