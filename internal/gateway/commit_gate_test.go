package gateway

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

func TestCommitsForAnUnavailableShardHoldAPartOfTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(coordinator.RequestTimeout)
		const workSize, cost = 64 << 20, 1 << 20
		gate, cluster := newCommitGate(workSize), new(failingCluster)
		cluster.downCount.Store(1)
		keyByShard := map[keyspace.GroupID][]byte{}
		for index := 0; len(keyByShard) < cluster.ShardCount(); index++ {
			key := fmt.Append(nil, index)
			keyByShard[keyspace.LocateKey(key, cluster.ShardCount())] = key
		}
		admit := func(keys ...[]byte) error {
			_, err := gate.admitCommit(cluster, cost, slices.Values(keys), func() error { return nil })
			return err
		}
		admittedCount, start := 0, time.Now()
		for range 100 {
			if err := admit(keyByShard[2], keyByShard[1]); err == nil {
				admittedCount++
			} else {
				require.ErrorIs(t, err, coordinator.ErrUnavailable)
			}
		}
		require.Equal(t, 12, admittedCount, "a quarter of the large tier")
		require.Equal(t, availabilityTimeout, time.Since(start), "only the first refusal waits")
		require.NoError(t, admit(keyByShard[2]))

		cluster.downCount.Store(0)
		time.Sleep(coordinator.RequestTimeout)
		_ = admit(keyByShard[1]) // It starts the next ping.
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, admit(keyByShard[1]))
	})
}
