package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/internal/wire"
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

// stopFirstNode replaces node 0 in the quorum with node 2, which must be stopped.
func (c *recoverableCluster) stopFirstNode() {
	c.startNode(2)
	c.waitUntilReady()
	assert.NoError(c.t, c.servers[0].Close())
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
	_, err := c.admin.Recover(ctx, generation.Config{LostNodes: c.endpoints[2:], AcceptsDataLoss: true, AreLostDisksDestroyed: true})
	require.NoError(c.t, err)
}

// The steps of a restore that follow its last batch.
const (
	checkEpochsStep = 1 + iota
	recordEndStep
	setPhaseStep
)

// restoreAcrossRecover stops node 0 after the first batch, recovers it before recoverStep, and cancels the run before
// cancelStep, unless that is 0.
func (c *recoverableCluster) restoreAcrossRecover(file *File, restorer *client.Client, recoverStep, cancelStep int64) error {
	require.NoError(c.t, c.servers[2].Close()) // Node 0 is then in the quorum of every entry up to the first batch.
	var writtenCount, finalStepCount atomic.Int64
	options := newOptions(func() {})
	options.OnProgress = func(keyCount int) {
		if writtenCount.Add(int64(keyCount)) == int64(keyCount) {
			c.stopFirstNode()
		}
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	return file.Restore(&stepContext{Context: ctx, onStep: func(int64) {
		if writtenCount.Load() < file.KeyCount {
			return
		}
		switch finalStepCount.Add(1) {
		case recoverStep:
			c.recoverFirstNode()
		case cancelStep:
			cancel()
		}
	}}, restorer, options)
}

func TestRestoreAcrossLossyRecoverSucceedsOnlyWithAllKeys(t *testing.T) {
	slowtest.Require(t)
	for _, recoverStep := range []int64{checkEpochsStep, recordEndStep, setPhaseStep} {
		t.Run(fmt.Sprint("step ", recoverStep), func(t *testing.T) {
			t.Parallel()
			cluster := startRecoverableCluster(t, fmt.Sprint("127.0.71.", recoverStep))
			restorer, entries := openClient(t, cluster.endpoints), newEntries("restored")
			file, options := openEntries(t, entries), newOptions(func() {})
			require.ErrorIs(t, cluster.restoreAcrossRecover(file, restorer, recoverStep, 0), ErrIncomplete)
			require.False(t, tryPut(t, openClient(t, cluster.endpoints), "key0", "application"))

			require.NoError(t, file.Restore(t.Context(), restorer, options))
			require.Equal(t, entries, backUpEntries(t, restorer, options))
		})
	}
}

func TestRerunLoadsKeysThatRecoverLostJustBeforeTheEndRecord(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	cluster := startRecoverableCluster(t, "127.0.71.7")
	restorer, entries := openClient(t, cluster.endpoints), newEntries("restored")
	file, options := openEntries(t, entries), newOptions(func() {})
	require.ErrorIs(t, cluster.restoreAcrossRecover(file, restorer, recordEndStep, setPhaseStep), ErrIncomplete)
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, entries, backUpEntries(t, restorer, options))
}

// The run has stored RESTORE_LOADED, but has not reported its success.
func TestRerunLoadsKeysThatRecoverLostAfterTheFinalState(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	cluster := startRecoverableCluster(t, "127.0.71.6")
	restorer, entries := openClient(t, cluster.endpoints), newEntries("restored")
	file, options := openEntries(t, entries), newOptions(func() {})
	reportErr := errors.New("the process ends before it reports")
	var loaded *wire.RestoreState
	require.NoError(t, cluster.servers[2].Close())
	firstOptions := newOptions(cluster.stopFirstNode)
	firstOptions.OnRestored = func(bool) (err error) {
		loaded, err = restorer.GetRestoreState(t.Context())
		return errors.Join(err, reportErr)
	}
	require.ErrorIs(t, file.Restore(t.Context(), restorer, firstOptions), reportErr)
	cluster.recoverFirstNode()
	require.NoError(t, retryTransient(t.Context(), time.Minute, func(ctx context.Context) error {
		_, err := restorer.GetRestoreState(ctx)
		return err
	}))
	storeRestoreState(t, restorer, loaded) // It stands for a metadata group that has kept its quorum.
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, entries, backUpEntries(t, restorer, options))
}

// loseEveryEndRecord returns a cluster whose shards and metadata group have no record of the end of the load of file,
// although runApplication has followed it.
func loseEveryEndRecord(t *testing.T, host string, file *File, runApplication func(*client.Client)) (restorer, application *client.Client) {
	cluster := startRecoverableCluster(t, host)
	restorer = openClient(t, cluster.endpoints)
	require.ErrorIs(t, cluster.restoreAcrossRecover(file, restorer, checkEpochsStep, 0), ErrIncomplete)
	loading, err := restorer.GetRestoreState(t.Context())
	require.NoError(t, err)
	// The first state stands for a metadata group that has seen the load finish, and the second for its later lossy recovery.
	storeRestoreState(t, restorer, &wire.RestoreState{Checksum: loading.Checksum, FirstTs: loading.FirstTs, LoadStartTs: loading.LoadStartTs})
	application = openClient(t, cluster.endpoints)
	runApplication(application)
	storeRestoreState(t, restorer, loading)
	return restorer, application
}

func TestRerunKeepsWritesAfterRecoveriesLostEveryEndRecord(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	file, options := openEntries(t, newEntries("restored")), newOptions(func() {})
	restorer, _ := loseEveryEndRecord(t, "127.0.71.4", file, func(application *client.Client) {
		require.NoError(t, writeEntries(t.Context(), application, newEntries("application")))
	})
	require.NoError(t, file.Restore(t.Context(), restorer, options))
	require.Equal(t, newEntries("application"), backUpEntries(t, restorer, options))
}

func TestRerunKeepsADeletionAndFailsAfterRecoveriesLostEveryEndRecord(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	file, options := openEntries(t, newEntries("restored")), newOptions(func() {})
	restorer, application := loseEveryEndRecord(t, "127.0.71.5", file, func(application *client.Client) { deleteKey(t, application, "key0") })
	require.ErrorContains(t, file.Restore(t.Context(), restorer, options), "restore into a new cluster")
	entries := backUpEntries(t, restorer, options)
	require.NotContains(t, entries, "key0")
	for key := range newEntries("") {
		if shardCount := restorer.ShardCount(); keyspace.LocateKey([]byte(key), shardCount) != keyspace.LocateKey([]byte("key0"), shardCount) {
			require.Equal(t, "restored", entries[key], "no application has written to the shard of %s", key)
		}
	}
	require.NoError(t, writeEntries(t.Context(), application, newEntries("application")))
	require.ErrorIs(t, file.Restore(t.Context(), restorer, options), ErrNotEmpty)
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
	require.ErrorIs(t, openEntries(t, newEntries("restored")).Restore(t.Context(), cluster, options), errStateLost)
	require.Equal(t, 1, batchCount)
}

// After the last batch, setPhase detects the loss, and otherwise checkCurrent.
func TestRunReportsNoTakeoverAfterLossOfItsWholeState(t *testing.T) {
	file := openEntries(t, newEntries("restored"))
	for _, keyCountAtLoss := range []int64{1, file.KeyCount} {
		t.Run(fmt.Sprint(keyCountAtLoss), func(t *testing.T) {
			cluster := startCluster(t)
			writtenCount, options := int64(0), newOptions(func() {})
			options.OnProgress = func(keyCount int) {
				if writtenCount += int64(keyCount); writtenCount >= keyCountAtLoss {
					state, err := cluster.GetRestoreState(t.Context())
					require.NoError(t, err)
					storeRestoreState(t, cluster, &wire.RestoreState{FirstTs: state.FirstTs})
				}
			}
			err := file.Restore(t.Context(), cluster, options)
			require.ErrorIs(t, err, ErrStateUnknown)
			require.NotErrorIs(t, err, errSuperseded)
		})
	}
}

func TestRerunAfterARecoveryReplacesExpiriesThatDiffer(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	cluster := startRecoverableCluster(t, "127.0.71.21")
	restorer, entries := openClient(t, cluster.endpoints), newEntries("restored")
	file, expected := openEntries(t, entries), map[string]int64{}
	require.ErrorIs(t, cluster.restoreAcrossRecover(file, restorer, checkEpochsStep, 0), ErrIncomplete)
	state, err := restorer.GetRestoreState(t.Context())
	require.NoError(t, err)
	// These writes stand for keys from before the restore, whose deletion the recovery has lost.
	require.NoError(t, restorer.Run(t.Context(), coordinator.Options{RestoreLoad: state.LoadStartTs + 1}, func(txn *client.Txn) (err error) {
		for key, value := range entries {
			expected[key], err = 0, errors.Join(err, txn.PutWithTTL([]byte(key), []byte(value), time.Hour))
		}
		return err
	}))
	require.NoError(t, file.Restore(t.Context(), restorer, newOptions(func() {})))
	require.Equal(t, expected, listExpiries(t, restorer))
}
