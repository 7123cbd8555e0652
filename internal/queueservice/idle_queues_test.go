package queueservice_test

import (
	"bytes"
	"fmt"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/queue"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/testcluster"
)

// countShardWatches counts those of all rotations of this process.
func countShardWatches(t *testing.T) int {
	var stacks bytes.Buffer
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
	return bytes.Count(stacks.Bytes(), []byte("(*rotation).watchShard("))
}

// It does not run in parallel, because it counts the goroutines of the process.
func TestIdleQueuesNeedNoWatchesOfTheirOwn(t *testing.T) {
	const queueCount = 10
	h, initialCount := startSequentialHarness(t), countShardWatches(t)
	for index := range queueCount {
		_, err := h.nodes[0].ConfigureQueue(t.Context(), &api.ConfigureQueueRequest{Queue: fmt.Sprint("queue", index)})
		require.NoError(t, err)
	}
	var violation error
	for deadline := time.Now().Add(testTimeout); violation == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if count := countShardWatches(t) - initialCount; count >= queueCount*testcluster.ShardCount {
			violation = fmt.Errorf("%d queues without jobs hold %d watches", queueCount, count)
		}
	}
	knownbug.Expect(t, violation)
}
