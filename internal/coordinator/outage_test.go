package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

var unavailableResponse = newFailure(wire.ErrorCode_UNAVAILABLE)

func (h *harness) expectClientWindowDemand(expected int) {
	h.t.Helper()
	h.loop.Advance(0)
	require.Equal(h.t, expected, h.coordinator.clientWindow.CountDemand())
}

// answerForwardedProbe passes response to the pending forwarded InspectLock of shard.
func (h *harness) answerForwardedProbe(shard keyspace.GroupID, response *wire.Response) {
	h.t.Helper()
	h.loop.Advance(0)
	for _, e := range h.exchanges {
		if done := e.done; done != nil && e.request.GetForward() != nil {
			if request := unwrapRequest(h.t, e.request); request.Group == shard && request.GetInspectLock() != nil {
				e.done = nil
				done(&wire.Response{Body: &wire.Response_Forwarded{Forwarded: encodeMessage(h.t, response)}})
				return
			}
		}
	}
	require.Failf(h.t, "no pending probe", "shard %d", shard)
}

func TestCommitsForAnUnreachableShardWaitInItsWindowOnly(t *testing.T) {
	const commitCount, suspendedLimit = 100, 16
	h := newHarness(t)
	h.unreachable[2] = true
	h.windows[2].SetSuspended(true)
	var results []*result
	for range commitCount {
		committed, _ := h.commit(h.put(h.beginLazily(), key1, key2))
		results = append(results, committed)
	}
	h.expectClientWindowDemand(0)
	require.Len(t, h.exchanges, suspendedLimit)
	h.skipSent()
	h.commit(h.put(h.beginLazily(), key1))
	h.expectSent("prewrite@1")

	for range suspendedLimit {
		h.answer(unavailableResponse, "inspectlock@2")
	}
	h.expectSent()
	for _, committed := range results {
		committed.expect(ErrUnavailable)
	}
	require.Zero(t, h.windows[2].CountDemand())
}

func TestProbedCommitReturnsToTheClientWindow(t *testing.T) {
	h := newHarness(t)
	h.unreachable[2] = true
	h.commit(h.put(h.begin(Options{}), key1, key2))
	h.expectClientWindowDemand(0)
	h.unreachable[2] = false
	h.fillClientWindow()
	demand := h.coordinator.clientWindow.CountDemand()
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@2")
	h.expectSent("inspectlock@2", "prewrite@1")
	h.expectClientWindowDemand(demand + 1)
	require.Zero(t, h.windows[2].CountDemand())
}

func TestReadOfAnUnreachableShardLeavesTheClientWindow(t *testing.T) {
	h := newHarness(t)
	_, fetched := h.startRead(h.begin(Options{}), key2)
	h.expectClientWindowDemand(1)
	h.unreachable[2] = true
	h.startRead(h.begin(Options{}), key2)
	h.expectClientWindowDemand(1)

	limit := h.coordinator.clientWindow.GetLimit()
	h.advance(RequestTimeout)
	h.answer(unavailableResponse, "read@2")
	fetched.expect(ErrUnavailable)
	require.Equal(t, limit, h.coordinator.clientWindow.GetLimit(), "the timeout of the read is no latency")
}

func TestRunningCommitLeavesTheClientWindowOnceItsShardIsUnreachable(t *testing.T) {
	for name, startCommit := range map[string]func(*harness){
		"prewrite": func(h *harness) { h.commit(h.put(h.begin(Options{}), key1, key2)) },
		"prepare":  func(h *harness) { h.put(h.begin(Options{}), key1, key2).Prepare(h.newResult().set) },
		"commit":   func(h *harness) { h.reachCommit() },
		"abort": func(h *harness) {
			h.commit(h.put(h.begin(Options{}), key1))
			h.answer(unavailableResponse, "prewrite@1")
		},
		"validation": func(h *harness) {
			txn := h.put(h.begin(Options{}), key2)
			h.read(txn, key1, new(wire.Value))
			h.commit(txn)
			h.answer(preparedResponse, "prewrite@2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			startCommit(h)
			h.advance(preparedTTL)
			h.expectClientWindowDemand(1)
			h.unreachable[1] = true
			h.advance(preparedTTL)
			h.expectClientWindowDemand(0)
		})
	}
}

func TestAbortOfADelegatedCommitLeavesTheClientWindow(t *testing.T) {
	d := startDelegation(t)
	d.client.unreachable[1] = true
	d.client.answer(unavailableResponse, "forward@4")
	require.False(t, d.committed.isDone)
	d.client.expectClientWindowDemand(0)
}

func TestDelegatingClientDetectsAnUnavailableShard(t *testing.T) {
	d := startDelegation(t)
	h := d.client
	h.advance(2 * time.Second)
	h.answerForwardedProbe(1, newStatus(wire.TxnState_NONE, 0))
	h.answerForwardedProbe(2, unavailableResponse)
	require.False(t, h.coordinator.router.IsUnreachable(1))
	require.True(t, h.coordinator.router.IsUnreachable(2))

	h.skipSent()
	h.coordinator.call(&wire.Request{Group: 2, Body: &wire.Request_Read{Read: new(wire.ReadRequest)}}, func(*wire.Response) {})
	h.expectSent("forward@4", "read@2")
	h.answerForwardedProbe(2, newStatus(wire.TxnState_NONE, 0))
	require.False(t, h.coordinator.router.IsUnreachable(2))
}

func TestCancelledForwardedReadProbesItsShard(t *testing.T) {
	h := newHarness(t)
	txn := h.begin(Options{})
	h.forwardToShard4()
	h.startRead(txn, key2)
	h.advance(500 * time.Millisecond)
	txn.CancelFetch()
	h.answerForwardedProbe(2, unavailableResponse)
	require.True(t, h.coordinator.router.IsUnreachable(2))
}

func TestDelegateShardIsReplacedByOneWhoseProbeHasFailed(t *testing.T) {
	h := newHarness(t)
	h.forwardToShard4()
	for shard := keyspace.GroupID(1); shard <= testShardCount; shard++ {
		h.coordinator.router.(*forwardingRouter).probeShard(shard)
		h.answerForwardedProbe(shard, unavailableResponse)
	}
	h.unreachable[4] = true
	h.coordinator.getTimestamp(func(keyspace.Timestamp, error) {})
	h.advance(progressInterval)
	h.expectNoPending("forward@4")
	h.takePendingCallback("forward@1")
}

func TestFailedProbeIsRepeatedWithoutACall(t *testing.T) {
	h := newHarness(t)
	h.forwardToShard4()
	h.coordinator.router.(*forwardingRouter).probeShard(2)
	for range 3 {
		h.answerForwardedProbe(2, unavailableResponse)
		h.advance(time.Second)
		require.True(t, h.coordinator.router.IsUnreachable(2))
	}
	h.answerForwardedProbe(2, newStatus(wire.TxnState_NONE, 0))
	require.False(t, h.coordinator.router.IsUnreachable(2))
	h.advance(time.Minute)
	h.expectNoPending("forward@4")
}

// startClientWithFailedProbe returns a client whose delegate does not reach shard 2.
func startClientWithFailedProbe(t *testing.T) (*harness, *Txn) {
	h := newHarness(t)
	txn := h.begin(Options{})
	h.forwardToShard4()
	h.coordinator.router.(*forwardingRouter).probeShard(2)
	h.answerForwardedProbe(2, unavailableResponse)
	h.coordinator.router.(*forwardingRouter).probeShard(2)
	h.skipSent()
	return h, txn
}

// See journal/bug-delegate-cannot-reach-a-shard.md.
func TestCommitBypassesADelegateThatCannotReachItsShard(t *testing.T) {
	h, txn := startClientWithFailedProbe(t)
	h.commit(h.put(txn, key2))
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@2")
	h.expectSent("inspectlock@2", "prewrite@2")
	require.False(t, h.coordinator.router.IsUnreachable(2))

	h.answerForwardedProbe(2, unavailableResponse)
	require.False(t, h.coordinator.router.IsUnreachable(2))
	h.coordinator.router.Send(&wire.Request{Group: 2, Body: &wire.Request_Heartbeat{Heartbeat: new(wire.HeartbeatRequest)}})
	h.expectSent("heartbeat@2")
	h.unreachable[2] = true
	require.True(t, h.coordinator.router.IsUnreachable(2))
}

func TestCommitIsNotDelegatedIfTheDelegateCannotReachOneOfItsShards(t *testing.T) {
	for name, writtenKeys := range map[string][][]byte{"participant": {key1, key2}, "validation": {key1}} {
		t.Run(name, func(t *testing.T) {
			h, txn := startClientWithFailedProbe(t)
			h.read(txn, key2, new(wire.Value))
			h.commit(h.put(txn, writtenKeys...))
			h.loop.Advance(0)
			var forwarded []*wire.Request
			for _, e := range h.exchanges {
				if e.request.GetForward() != nil {
					forwarded = append(forwarded, unwrapRequest(t, e.request))
				}
			}
			require.NotNil(t, forwarded[len(forwarded)-1].GetPrewrite(), "the client must send its own prewrite to shard 1")
		})
	}
}
