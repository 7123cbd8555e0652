package shard

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	testMemoryLimit = 256 << 10
	// largeValueSize lets two prewrites fit testMemoryLimit, and a third overdraw it.
	largeValueSize = 100 << 10
)

func newBudgetHarness(t *testing.T) *harness {
	h := newHarnessWithBudgets(t, NewBudgets(testMemoryLimit), nil)
	return h
}

func newPutPrewrite(startTS keyspace.Timestamp, valueSize int) *wire.PrewriteRequest {
	key := fmt.Append(nil, localTag, startTS)
	return &wire.PrewriteRequest{
		StartTs: startTS, Primary: key, Participants: []uint32{1, 2}, TtlMs: uint32(keyspace.MaxLockTTL.Milliseconds()),
		Mutations: []*wire.Mutation{{Operation: wire.Operation_PUT, Key: key, Value: make([]byte, valueSize)}},
	}
}

// exchangeRequest returns the responses that follow request, which may include those to earlier requests.
func (h *harness) exchangeRequest(label string, request *wire.Request) []string {
	h.output = nil
	h.sendLabelled(label, request)
	h.replicate()
	h.loop.Advance(0)
	return h.output
}

func (h *harness) sendPut(startTS keyspace.Timestamp, valueSize int) []string {
	return h.exchangeRequest(fmt.Sprint(startTS), &wire.Request{Body: &wire.Request_Prewrite{Prewrite: newPutPrewrite(startTS, valueSize)}})
}

func (h *harness) sendAbort(startTS keyspace.Timestamp) []string {
	abort := &wire.AbortRequest{StartTs: startTS, Primary: fmt.Append(nil, localTag, startTS)}
	return h.exchangeRequest("abort", &wire.Request{Body: &wire.Request_Abort{Abort: abort}})
}

// fillLockBudget prepares the transactions 10 to 12.
func (h *harness) fillLockBudget() {
	for startTS := keyspace.Timestamp(10); startTS <= 12; startTS++ {
		require.Contains(h.t, h.sendPut(startTS, largeValueSize)[0], "prepared")
	}
}

func TestLargePrewriteIsRefusedWhileNoLockIsReleased(t *testing.T) {
	h := newBudgetHarness(t)
	h.fillLockBudget()
	require.Equal(t, []string{"20: error QUEUED"}, h.sendPut(20, largeValueSize))
	require.Contains(t, h.sendPut(21, 100)[0], "prepared", "a small prewrite has its own limit")
	h.loop.Advance(rpc.MaxQueueTime)
	require.Contains(t, h.output, "20: error OVERLOADED")
	require.Zero(t, h.leader.admissions.all.Len())
}

func TestLargePrewriteIsRepeatedOnceItsMemoryIsReserved(t *testing.T) {
	h := newBudgetHarness(t)
	h.fillLockBudget()
	require.Equal(t, []string{"20: error QUEUED"}, h.sendPut(20, largeValueSize))
	require.Contains(t, h.sendAbort(12), "20: error BLOCKED")
	require.Equal(t, []string{"21: error QUEUED"}, h.sendPut(21, largeValueSize))
	require.Contains(t, h.sendPut(20, largeValueSize)[0], "prepared")
}

func TestGrantWithoutARepetitionIsReleased(t *testing.T) {
	for name, abandon := range map[string]func(*harness){
		"timeout": func(h *harness) { h.loop.Advance(grantTimeout) },
		"abort":   func(h *harness) { h.sendAbort(20) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newBudgetHarness(t)
			h.fillLockBudget()
			h.sendPut(20, largeValueSize)
			h.sendAbort(12)
			h.sendPut(21, largeValueSize)
			abandon(h)
			require.Contains(t, h.output, "21: error BLOCKED")
		})
	}
}

func TestLocksOfAFollowerCountUntilItCloses(t *testing.T) {
	for _, valueSize := range []int{100, keyspace.MaxValueSize} {
		h := newBudgetHarness(t)
		config := h.leader.config
		config.Space = engine.NewMemory().Space(2)
		neighbor := Open(config)
		for startTS := keyspace.Timestamp(100); startTS < 100+keyspace.Timestamp(max(testMemoryLimit/valueSize, 32)); startTS++ {
			entry, err := (&wire.ShardEntry{Commands: []*wire.ShardCommand{{Prewrite: newPutPrewrite(startTS, valueSize)}}}).MarshalVT()
			require.NoError(t, err)
			neighbor.Apply(entry, false)
		}
		require.Contains(t, h.sendPut(10, valueSize)[0], "error")
		neighbor.Close()
		h.loop.Advance(0)
		require.Contains(t, h.sendPut(10, valueSize)[0], "prepared")
	}
}

func TestPrewritesThatWaitForALockLeaveTheBudgetToOthers(t *testing.T) {
	h := newBudgetHarness(t)
	h.sendPut(10, 1)
	for startTS := keyspace.Timestamp(20); startTS < 30; startTS++ {
		prewrite := newPutPrewrite(startTS, largeValueSize)
		value := weak.Make(&prewrite.Mutations[0].Value[0])
		prewrite.Mutations[0].Key = fmt.Append(nil, localTag, 10)
		require.Empty(t, h.exchangeRequest("put", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}}))
		runtime.GC()
		require.Nil(t, value.Value())
	}
	require.Contains(t, h.sendPut(30, largeValueSize)[0], "prepared")
}

func TestLockDoesNotRetainItsLogEntry(t *testing.T) {
	h := newHarness(t)
	entry, err := (&wire.ShardEntry{Commands: []*wire.ShardCommand{{Prewrite: newPutPrewrite(10, 100)}}}).MarshalVT()
	require.NoError(t, err)
	h.follower.Apply(entry, false)
	reference := weak.Make(&entry[0])
	runtime.GC()
	require.Nil(t, reference.Value())
	require.Equal(t, 1, h.follower.Report().LockCount)
}

func TestLargePrewriteKeepsWaitingWhileLocksAreReleased(t *testing.T) {
	h := newBudgetHarness(t)
	h.fillLockBudget()
	h.sendPut(20, largeValueSize)
	for range maxProgressCheckCount {
		h.leader.config.Budgets.locks.Charge(h.leader.locks.GetShare(newPutPrewrite(1, 1)), 1, 1).Release()
		h.loop.Advance(rpc.MaxQueueTime)
	}
	require.Equal(t, append(slices.Repeat([]string{"20: error QUEUED"}, maxProgressCheckCount), "20: error BLOCKED"), h.output)
}

func TestLeaderRefusesLargePrewritesForAFollowerWithLessMemory(t *testing.T) {
	h := newHarnessWithBudgets(t, nil, NewBudgets(testMemoryLimit))
	startTS := keyspace.Timestamp(10)
	for ; h.sendPut(startTS, keyspace.MaxValueSize)[0] != fmt.Sprint(startTS, ": error OVERLOADED"); startTS++ {
		require.Less(t, startTS, keyspace.Timestamp(100))
	}
	require.Contains(t, h.sendPut(200, 100)[0], "prepared")
	h.sendAbort(10)
	require.Contains(t, h.sendPut(startTS, keyspace.MaxValueSize)[0], "prepared")
}
