package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/test/history"
)

// A follower drops the first append after a silence of its leader. An idle shard must cause none.
func TestFirstWriteToAnIdleShardTakesNoHeartbeatInterval(t *testing.T) {
	const roundTrip = time.Millisecond
	s := newSimulation(1, nil)
	s.settings = settings{
		nodeCount: 3, shardCount: 1, loopCount: 1, memoryLimit: 64 << 20,
		versionRetention: time.Minute, outcomeRetention: time.Hour, reportInterval: time.Second, replaceAfter: time.Hour,
	}
	s.network.minLatency, s.network.latency = roundTrip/2, roundTrip/2
	s.network.observer = newObserver(s.coverage, s.settings.shardCount)
	require.NoError(t, s.createCluster())
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	s.operator = s.startClientWithPolicy(router.NeverProxy)
	var latencies []time.Duration
	for index := range 12 {
		s.scheduler.Advance(7*time.Second + 130*time.Millisecond)
		latencies = append(latencies, s.measureTxn(t, []step{newConditionalStep(history.Put, fmt.Sprint("key/", index))}))
	}
	t.Log(latencies)
	for _, latency := range latencies[1:] {
		require.Less(t, latency, 10*roundTrip)
	}
}
