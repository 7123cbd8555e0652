package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/slowtest"
)

// The keys of one job are on fewer shards than the outage includes.
func TestWorkerFindsAllShardsOfAnOutageWithItsFirstFailure(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	outage := startOutageWithBacklog(t, 50)
	_, err := outage.WaitAndClaim(newContext(t), outage.client, queueTenant, 1)
	require.NoError(t, err)

	worker, keyByShard := (*client.Client)(outage.client), map[keyspace.GroupID][]byte{}
	for index := 0; len(keyByShard) < worker.ShardCount(); index++ {
		key := fmt.Append(nil, index)
		keyByShard[keyspace.LocateKey(key, worker.ShardCount())] = key
		worker.IsUnavailable(key) // On busy CPUs, the claim may have passed its job for the late ping of an available shard.
	}
	for shard, key := range keyByShard {
		if !outage.isAvailable(string(key)) {
			require.True(t, worker.IsUnavailable(key), "the next job on shard %d would cost another request timeout", shard)
		}
	}
}
