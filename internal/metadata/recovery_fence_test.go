package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// fenceRecorder holds the unanswered requests of a broadcast.
type fenceRecorder struct {
	rpc.Caller
	fences    map[keyspace.GroupID]keyspace.Timestamp
	callbacks []func(*wire.Response)
}

func (r *fenceRecorder) Call(request *wire.Request, _ time.Duration, done func(*wire.Response)) {
	r.fences[request.Group], r.callbacks = request.GetFence().Ts, append(r.callbacks, done)
}

func startFenceHarness(t *testing.T) (*harness, *fenceRecorder) {
	h, recorder := startHarness(t, 3, Settings{}), &fenceRecorder{fences: map[keyspace.GroupID]keyspace.Timestamp{}}
	h.config.Caller = recorder
	h.changeLeader()
	return h, recorder
}

func (h *harness) announceFence(ts keyspace.Timestamp) *result {
	return h.call(&wire.Request{Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: ts, IsRecovery: true}}})
}

func TestRecoveryFencesShareABroadcast(t *testing.T) {
	h, recorder := startFenceHarness(t)
	completeBroadcast := func(expectedTS keyspace.Timestamp, response *wire.Response) {
		require.Equal(t, map[keyspace.GroupID]keyspace.Timestamp{1: expectedTS, 2: expectedTS, 3: expectedTS, 4: expectedTS}, recorder.fences)
		callbacks := recorder.callbacks
		require.Len(t, callbacks, testShardCount)
		recorder.callbacks = nil
		for _, done := range callbacks {
			done(response)
		}
		h.scheduler.Advance(0)
	}
	firstTS := h.getTimestamp()
	first := h.announceFence(firstTS)
	var lastTS keyspace.Timestamp
	var results []*result
	for range 1000 {
		lastTS = h.getTimestamp()
		results = append(results, h.announceFence(lastTS))
	}
	require.Nil(t, first.response)
	completeBroadcast(firstTS, new(wire.Response))
	require.Nil(t, first.response.Error)
	require.Nil(t, results[0].response)

	completeBroadcast(lastTS, &wire.Response{Error: &wire.Error{Code: wire.ErrorCode_UNAVAILABLE}})
	h.scheduler.Advance(3*time.Second - time.Millisecond)
	require.Nil(t, results[0].response, "the shards may not have missed a report yet")
	h.scheduler.Advance(time.Millisecond)
	for _, r := range append(results, h.announceFence(lastTS)) {
		require.Nil(t, r.response.Error)
	}
	require.Empty(t, recorder.callbacks)

	h.changeLeader()
	h.run(3 * time.Second)
	require.Equal(t, lastTS, h.sendReport(1).Watermarks.RecoveryFence, "unreachable shards get the fence with the watermarks")
}

func TestUncommittedRecoveryFenceIsNotAcknowledged(t *testing.T) {
	h, recorder := startFenceHarness(t)
	ts := h.getTimestamp()
	h.hasNoQuorum = true
	r := h.announceFence(ts)
	require.Nil(t, r.response)
	require.Empty(t, recorder.callbacks)
	h.changeLeader()
	require.Equal(t, wire.ErrorCode_NOT_LEADER, r.response.Error.GetCode())
}

func TestRecoveryFenceAboveTheOracleIsRefused(t *testing.T) {
	h, _ := startFenceHarness(t)
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, h.announceFence(1<<61).response.Error.GetCode())
}

func TestAnnouncedShardEpochIsDurableAndRefusesEarlierLeaders(t *testing.T) {
	h, recorder := startFenceHarness(t)
	ts := h.getTimestamp()
	announceEpoch := func(shard keyspace.GroupID, epoch uint64) *result {
		fence := &wire.FenceRequest{Ts: ts, IsRecovery: true, SenderEpoch: &wire.ShardEpoch{Shard: shard, Epoch: epoch}}
		return h.call(&wire.Request{Body: &wire.Request_Fence{Fence: fence}})
	}
	announceEpoch(3, 7)
	for _, done := range recorder.callbacks {
		done(new(wire.Response))
	}
	require.Nil(t, announceEpoch(2, 9).response.Error, "the completed broadcast covers the fence")
	require.Nil(t, announceEpoch(2, 8).response.Error)
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, announceEpoch(testShardCount+1, 1).response.Error.GetCode())
	h.hasNoQuorum = true
	require.Nil(t, announceEpoch(1, 5).response)
	h.changeLeader()
	h.hasNoQuorum = false
	h.changeLeader()

	requestTimestamp := func(leaders ...*wire.ShardEpoch) *wire.GetTimestampsResponse {
		body := &wire.Request_GetTimestamps{GetTimestamps: &wire.GetTimestampsRequest{Count: 1, LeaderEpochs: leaders}}
		return h.call(&wire.Request{Body: body}).response.GetTimestamps()
	}
	require.NotZero(t, requestTimestamp(&wire.ShardEpoch{Shard: 2, Epoch: 9}, &wire.ShardEpoch{Shard: 3, Epoch: 8}, &wire.ShardEpoch{Shard: 4}).First)
	refusal := requestTimestamp(&wire.ShardEpoch{Shard: 2, Epoch: 8}, &wire.ShardEpoch{Shard: 3, Epoch: 7})
	require.Zero(t, refusal.First)
	require.Len(t, refusal.LaterEpochs, 1)
	require.Equal(t, [2]uint64{2, 9}, [2]uint64{uint64(refusal.LaterEpochs[0].Shard), refusal.LaterEpochs[0].Epoch})
}
