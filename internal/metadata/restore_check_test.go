package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// recoveredGroup is a replica after a recovery, and the shards that it calls.
type recoveredGroup struct {
	*harness
	rpc.Caller
	responses   map[keyspace.GroupID]*wire.FenceResponse // The other shards are down.
	commitDelay time.Duration
}

func (g *recoveredGroup) Call(request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	g.scheduler.After(time.Millisecond+min(g.commitDelay, timeout), func() {
		if fence := g.responses[request.Group]; fence != nil && g.commitDelay < timeout {
			done(&wire.Response{Body: &wire.Response_Fence{Fence: fence}})
		} else {
			done(&wire.Response{Error: &wire.Error{Code: wire.ErrorCode_UNAVAILABLE}})
		}
	})
}

// answerFromAllShards lets shard 1 answer with first, and the others without a restore, all in generation 1.
func (g *recoveredGroup) answerFromAllShards(first *wire.FenceResponse) {
	first.Epoch = 1
	g.responses = map[keyspace.GroupID]*wire.FenceResponse{1: first, 2: {Epoch: 1}, 3: {Epoch: 1}, 4: {Epoch: 1}}
}

func startRecoveredGroup(t *testing.T) *recoveredGroup {
	g := &recoveredGroup{harness: startHarness(t, 3, Settings{}), responses: map[keyspace.GroupID]*wire.FenceResponse{}}
	g.startGeneration()
	return g
}

func (g *recoveredGroup) startGeneration() {
	nodeMap := g.clusterMap.CloneVT()
	nodeMap.Generation = 1
	g.config.Caller, g.config.GetNodeMap = g, func() *wire.ClusterMap { return nodeMap }
	g.changeLeader()
}

func (g *recoveredGroup) requestTimestamp() wire.ErrorCode {
	g.scheduler.Advance(time.Second)
	return g.call(&wire.Request{Body: &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1}}}).response.Error.GetCode()
}

func (g *recoveredGroup) readRestoreState() *wire.Response {
	return g.call(&wire.Request{Body: &wire.Request_SetRestoreState{SetRestoreState: new(wire.RestoreState)}}).response
}

func TestRecoveryRebuildsAnUnfinishedRestoreFromTheShards(t *testing.T) {
	g := startRecoveredGroup(t)
	g.responses[2] = &wire.FenceResponse{Epoch: 1}
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, g.requestTimestamp())
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, g.readRestoreState().Error.GetCode())

	g.changeLeader()
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, g.requestTimestamp())
	g.answerFromAllShards(&wire.FenceResponse{RestoreLoad: 513, RestoreChecksum: 7, RestoreEnd: 257})
	require.Equal(t, wire.ErrorCode_RESTORE_INCOMPLETE, g.requestTimestamp())
	require.True(t, g.getStatus().IsRestoreIncomplete)
	state := g.readRestoreState().GetRestoreState()
	require.Equal(t, wire.RestorePhase_RESTORE_LOADING, state.Phase)
	require.Equal(t, [2]uint64{512, 7}, [2]uint64{state.LoadStartTs, state.Checksum})
}

func TestRecoveryAdmitsApplicationsWithoutAnUnfinishedRestore(t *testing.T) {
	lossy := &wire.FenceResponse{RestoreLoad: 513, Epoch: 1}
	for name, responses := range map[string]map[keyspace.GroupID]*wire.FenceResponse{
		"no restore":       {1: {Epoch: 1}, 2: {Epoch: 1}, 3: {Epoch: 1}, 4: {Epoch: 1}},
		"finished restore": {1: lossy, 2: lossy, 3: {RestoreLoad: 513, RestoreEnd: 513, Epoch: 1}, 4: lossy},
	} {
		g := startRecoveredGroup(t)
		g.responses = responses
		require.Zero(t, g.requestTimestamp(), name)
		g.responses = nil
		g.changeLeader()
		require.Zero(t, g.requestTimestamp(), "%s: the next leader needs no shard", name)
	}
}

// An earlier recovery of the shards has discarded their record of the end of the load.
func TestRecoveryKeepsARestoreThatTheStateRecordsAsFinished(t *testing.T) {
	for _, phase := range []wire.RestorePhase{wire.RestorePhase_RESTORE_LOADED, wire.RestorePhase_RESTORE_IDLE} {
		for restoreLoad, expected := range map[uint64]wire.ErrorCode{513: 0, 1025: wire.ErrorCode_RESTORE_INCOMPLETE} {
			g := &recoveredGroup{harness: startHarness(t, 3, Settings{})}
			state := &wire.RestoreState{Version: 1, Phase: phase, Checksum: 7, RunId: "run", LoadStartTs: 512}
			require.Nil(t, g.call(&wire.Request{Body: &wire.Request_SetRestoreState{SetRestoreState: state}}).response.Error)
			g.answerFromAllShards(&wire.FenceResponse{RestoreLoad: restoreLoad, RestoreChecksum: 7})
			g.startGeneration()
			require.Equal(t, expected, g.requestTimestamp(), "phase %v, restore_load %d", phase, restoreLoad)
		}
	}
}

// Lost nodes may answer for shard 1 in generation 0, with a log from before the restore.
func TestRestoreCheckIgnoresAShardLeaderOfAnEarlierGeneration(t *testing.T) {
	g := startRecoveredGroup(t)
	g.answerFromAllShards(new(wire.FenceResponse))
	g.responses[1].Epoch = 0
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, g.requestTimestamp())
	g.answerFromAllShards(&wire.FenceResponse{RestoreLoad: 513, RestoreChecksum: 7})
	require.Equal(t, wire.ErrorCode_RESTORE_INCOMPLETE, g.requestTimestamp())
}

// The shards' end records of the later load would otherwise count for the earlier backup.
func TestRecoveryReplacesAnEarlierLoadWithTheLatestOfTheShards(t *testing.T) {
	for _, phase := range []wire.RestorePhase{wire.RestorePhase_RESTORE_LOADING, wire.RestorePhase_RESTORE_LOADED} {
		g := &recoveredGroup{harness: startHarness(t, 3, Settings{})}
		earlier := &wire.RestoreState{Version: 1, Phase: phase, IsIncomplete: phase == wire.RestorePhase_RESTORE_LOADING, Checksum: 7, LoadStartTs: 256}
		g.call(&wire.Request{Body: &wire.Request_SetRestoreState{SetRestoreState: earlier}})
		g.scheduler.Advance(time.Second)
		g.answerFromAllShards(&wire.FenceResponse{RestoreLoad: 513, RestoreEnd: 513, RestoreChecksum: 8})
		g.startGeneration()
		require.Equal(t, earlier.IsIncomplete, g.requestTimestamp() == wire.ErrorCode_RESTORE_INCOMPLETE, phase)
		state := g.readRestoreState().GetRestoreState()
		require.Equal(t, phase, state.Phase)
		require.Equal(t, [2]uint64{512, 8}, [2]uint64{state.LoadStartTs, state.Checksum}, phase)
	}
}

func TestRestoreCheckWaitsForShardsWithSlowCommits(t *testing.T) {
	for _, commitDelay := range []time.Duration{2 * time.Second, 7 * time.Second, 2 * time.Minute} {
		g := &recoveredGroup{harness: startHarness(t, 3, Settings{}), commitDelay: commitDelay}
		g.answerFromAllShards(new(wire.FenceResponse))
		g.startGeneration()
		g.scheduler.Advance(3 * commitDelay)
		require.Zero(t, g.requestTimestamp(), "commitDelay %v", commitDelay)
	}
}
