package backup

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/test/slowtest"
)

// recoverableCluster has 3 nodes that can restart at their addresses.
type recoverableCluster struct {
	t         *testing.T
	configs   [3]server.Config
	servers   [3]*server.Server
	endpoints []string
	admin     *admin.Client
}

// startRecoverableCluster listens on host, which no other test may use, so that the port of a stopped node stays free.
func startRecoverableCluster(t *testing.T, host string) *recoverableCluster {
	c := &recoverableCluster{t: t}
	for index := range c.configs {
		c.configs[index] = server.Config{DataDirectory: t.TempDir(), Listen: host + ":0", Logger: slog.New(slog.DiscardHandler)}
		c.startNode(index)
		c.configs[index].Listen = c.servers[index].Address()
		c.endpoints = append(c.endpoints, c.servers[index].Address())
	}
	c.admin = admin.Dial(c.endpoints, nil)
	t.Cleanup(func() { c.admin.Close() })
	require.NoError(t, c.admin.Init(t.Context(), len(c.servers), 4))
	c.waitUntilReady()
	return c
}

func (c *recoverableCluster) waitUntilReady() {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	require.NoError(c.t, c.admin.WaitUntilReady(ctx))
}

func (c *recoverableCluster) startNode(index int) {
	c.configs[index].Join = c.endpoints
	started, err := server.Start(c.configs[index])
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, started.Close()) })
	c.servers[index] = started
}

// recoverFirstNode discards the writes that followed the stop of node 0: node 1 loses its disk, and node 2 stays down.
func (c *recoverableCluster) recoverFirstNode() {
	require.NoError(c.t, c.servers[1].Close())
	require.NoError(c.t, c.servers[2].Close())
	c.configs[1].DataDirectory = c.t.TempDir()
	c.startNode(0)
	c.startNode(1)
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	for {
		response, err := c.admin.Recover(ctx, c.endpoints[0], false)
		require.NoError(c.t, err)
		if len(response.GetReplicas()) > 0 {
			return
		}
		time.Sleep(retryDelay)
	}
}

func TestRestoreAcrossLossyRecoverSucceedsOnlyWithAllKeys(t *testing.T) {
	slowtest.Require(t)
	// The first step after the last batch checks the epochs, and the second records the end of the load.
	for _, recoverStep := range []int64{1, 2} {
		t.Run(fmt.Sprint("step ", recoverStep), func(t *testing.T) {
			t.Parallel()
			cluster := startRecoverableCluster(t, fmt.Sprint("127.0.71.", recoverStep))
			restorer, entries := openClient(t, cluster.endpoints), newEntries("restored")
			file, options := openEntries(t, entries), newOptions(func() {})
			var writtenCount, finalStepCount atomic.Int64
			require.NoError(t, cluster.servers[2].Close()) // Node 0 is then in the quorum of every entry up to the first batch.
			options.OnProgress = func(keyCount int) {
				if writtenCount.Add(int64(keyCount)) == int64(keyCount) {
					cluster.startNode(2)
					cluster.waitUntilReady()
					assert.NoError(t, cluster.servers[0].Close())
				}
			}
			ctx := &stepContext{Context: t.Context(), onStep: func(int64) {
				if writtenCount.Load() == int64(len(entries)) && finalStepCount.Add(1) == recoverStep {
					cluster.recoverFirstNode()
				}
			}}
			require.ErrorIs(t, file.Restore(ctx, restorer, options), ErrIncomplete)
			require.False(t, tryPut(t, openClient(t, cluster.endpoints), "key0", "application"))

			options = newOptions(func() {})
			require.NoError(t, file.Restore(t.Context(), restorer, options))
			require.Equal(t, entries, backUpEntries(t, restorer, options))
		})
	}
}

// A forced election can return the state to this run's RESTORE_CHECKING, in which a rerun refuses any key.
func TestRunStopsWritingAfterLossOfItsLoadingState(t *testing.T) {
	cluster := startCluster(t)
	batchCount, options := 0, newOptions(func() {})
	options.OnProgress = func(int) {
		if batchCount++; batchCount == 1 {
			state, err := cluster.GetRestoreState(t.Context())
			require.NoError(t, err)
			state.Phase = wire.RestorePhase_RESTORE_CHECKING
			storeRestoreState(t, cluster, state)
		}
	}
	require.ErrorIs(t, openEntries(t, newEntries("restored")).Restore(t.Context(), cluster, options), errSuperseded)
	require.Equal(t, 1, batchCount)
}
