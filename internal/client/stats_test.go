package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/transport"
)

func TestStatsCountRerunsByCauseAndDescribeTheUsedShards(t *testing.T) {
	c, err := client.Open(t.Context(), startVersion5Cluster(t), transport.PoolConfig{})
	require.NoError(t, err)
	defer c.Close()
	failures := []error{coordinator.ErrOverloaded, coordinator.ErrTxnAborted, coordinator.ErrOverloaded}
	require.NoError(t, c.Run(t.Context(), coordinator.Options{}, func(txn *client.Txn) (err error) {
		if len(failures) == 0 {
			return txn.Put([]byte("key"), nil)
		}
		err, failures = failures[0], failures[1:]
		return err
	}))

	stats, err := c.GetStats(t.Context())
	require.NoError(t, err)
	require.Equal(t, [coordinator.CauseCount]uint64{coordinator.CauseOverloaded: 2, coordinator.CauseAborted: 1}, stats.Reruns)
	require.Len(t, stats.Shards, 2)
	require.Positive(t, stats.Shards[1].Limit)
	require.Positive(t, stats.Shards[1].RoundTrip)
}
