package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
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
