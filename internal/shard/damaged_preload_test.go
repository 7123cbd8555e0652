package shard

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func newAddPrewrite(startTS uint64, key []byte) *wire.PrewriteRequest {
	prewrite := newPutPrewrite(startTS, 0)
	prewrite.Primary, prewrite.Mutations = key, []*wire.Mutation{{Operation: wire.Operation_ADD, Key: key, Value: binary.LittleEndian.AppendUint64(nil, 1)}}
	return prewrite
}

// startLeaderWithDamagedCounters returns a harness whose stored counters are unreadable. Only the leader's cache and its log
// have the value of cachedKey, which is 2.
func startLeaderWithDamagedCounters(t *testing.T, cachedKey, uncachedKey []byte) *harness {
	h, storage := newHarness(t), engine.NewMemory()
	s := h.openShard(storage.Space(1))
	applyCommand(t, s, &wire.ShardCommand{Prewrite: newAddPrewrite(10, cachedKey), OnePhaseCommitTs: 11})
	applyCommand(t, s, &wire.ShardCommand{Prewrite: newAddPrewrite(12, uncachedKey), OnePhaseCommitTs: 13})
	applyCommand(t, s, &wire.ShardCommand{Watermarks: &wire.Watermarks{SafePoint: 20}})
	beginCheckpoint(s)()
	s = h.openShard(storage.Space(1))
	applyCommand(t, s, &wire.ShardCommand{Prewrite: newAddPrewrite(30, cachedKey), OnePhaseCommitTs: 31})
	storage.CorruptRange(1, []byte("d"), []byte("e"))
	h.leader = s
	s.StartLeading()
	h.oracleCalls[0](100, nil)
	h.replicate()
	return h
}

func TestDamagedPreloadFailsOnlyItsRequest(t *testing.T) {
	cachedKey, uncachedKey := formatRandomKey(1), formatRandomKey(2)
	for name, request := range map[string]*wire.Request{
		"read": {Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: 50, Keys: [][]byte{uncachedKey}}}},
		"scan": {Body: &wire.Request_Scan{Scan: &wire.ScanRequest{Ts: 50, Range: &wire.KeyRange{Start: uncachedKey, End: formatRandomKey(3)}, Limit: 1}}},
		"add":  {Body: &wire.Request_Prewrite{Prewrite: newAddPrewrite(50, uncachedKey)}},
	} {
		t.Run(name, func(t *testing.T) {
			h := startLeaderWithDamagedCounters(t, cachedKey, uncachedKey)
			require.NoError(t, engine.CatchDamage(func() {
				require.Empty(t, h.exchangeRequest(name, request), "an immediate refusal would be repeated at once")
				h.loop.Advance(rpc.MaxWait)
			}))
			require.Equal(t, []string{name + ": error UNAVAILABLE"}, h.output)
			require.Empty(t, h.leader.leader.activeWaiters)
			require.Zero(t, h.leader.leader.preloads.runningCount)
			require.Contains(t, fmt.Sprint(h.sendPut(60, 1)), "prepared")

			beginCheckpoint(h.leader)()
			reopened := h.openShard(h.leader.config.Space)
			require.Equal(t, "2", describeValue(reopened.store.Get(cachedKey, 100).Value))
		})
	}
}

func TestDamagedPreloadFailsItsRequestAfterAStepDown(t *testing.T) {
	uncachedKey := formatRandomKey(2)
	h := startLeaderWithDamagedCounters(t, formatRandomKey(1), uncachedKey)
	require.Empty(t, h.exchangeRequest("add", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: newAddPrewrite(50, uncachedKey)}}))
	h.leader.StopLeading()
	h.loop.Advance(rpc.MaxWait)
	require.Equal(t, []string{"add: error NOT_LEADER"}, h.output)
}
