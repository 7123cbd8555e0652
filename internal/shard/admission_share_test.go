package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/shard/locktable"
	"github.com/primakv/primakv/internal/wire"
)

func newRemotePrimaryPrewrite(startTS keyspace.Timestamp, valueSize int) *wire.PrewriteRequest {
	prewrite := newPutPrewrite(startTS, valueSize)
	prewrite.Primary = fmt.Append(nil, remoteTag, startTS)
	return prewrite
}

func TestLocksOfOnePrimaryShardDoNotBlockThoseOfAnother(t *testing.T) {
	for _, test := range []struct {
		name                 string
		memoryLimit          int64
		valueSize, lockCount int
	}{
		{"small", testMemoryLimit, 10_000, 64},
		{"large", testMemoryLimit, 20_000, 64},
		{"count", DefaultMemoryLimit, 1, maxPreparedTxnCount},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarnessWithBudgets(t, NewBudgets(test.memoryLimit), nil)
			sendRemote := func(startTS keyspace.Timestamp) []string {
				return h.exchangeRequest("remote", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: newRemotePrimaryPrewrite(startTS, test.valueSize)}})
			}
			var entry wire.ShardEntry
			for index := range keyspace.Timestamp(test.lockCount) {
				entry.Commands = append(entry.Commands, &wire.ShardCommand{Prewrite: newRemotePrimaryPrewrite(1000+index, test.valueSize)})
			}
			data, err := entry.MarshalVT()
			require.NoError(t, err)
			h.leader.Apply(data, false)
			sendRemote(11) // A large one takes the overdraft.
			require.Contains(t, sendRemote(12)[0], "error")

			require.Contains(t, h.sendPut(20, test.valueSize)[0], "prepared")
		})
	}
}

func TestPrewriteAboveItsShareIsNotBlockedByTheLocksOfAnotherPrimaryShard(t *testing.T) {
	h := newBudgetHarness(t)
	for startTS := keyspace.Timestamp(10); startTS <= 12; startTS++ {
		request := &wire.Request{Body: &wire.Request_Prewrite{Prewrite: newRemotePrimaryPrewrite(startTS, largeValueSize)}}
		require.Contains(t, h.exchangeRequest("remote", request)[0], "prepared")
	}
	h.sendPut(20, 2*largeValueSize)
	for h.countResponses("20: error BLOCKED") == 0 {
		h.loop.Advance(sweepInterval)
		if h.leader.NeedsCheckpoint() { // As the replica does at each tick.
			beginCheckpoint(h.leader)()
		}
		require.NotContains(t, h.output, "20: error OVERLOADED", "the shard of its primary key is available")
	}
	require.Contains(t, h.sendPut(20, 2*largeValueSize)[0], "prepared")

	h.exchangeRequest("remote", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: newRemotePrimaryPrewrite(21, largeValueSize)}})
	h.loop.Advance(rpc.MaxQueueTime)
	require.Contains(t, h.output, "remote: error OVERLOADED", "stored locks still count for their own primary shard")
}

func TestPrewriteAboveItsShareIsNotBlockedByLocksOfManySmallValues(t *testing.T) {
	h := newBudgetHarness(t)
	for startTS := keyspace.Timestamp(10); startTS <= 12; startTS++ {
		prewrite := newRemotePrimaryPrewrite(startTS, 0)
		for index := 0; locktable.MeasurePrewrite[leaderTxnState](prewrite) < largeValueSize; index++ {
			prewrite.Mutations = append(prewrite.Mutations, &wire.Mutation{Operation: wire.Operation_PUT, Key: fmt.Appendf(nil, "%s%d/%05d", localTag, startTS, index)})
		}
		require.Contains(t, h.exchangeRequest("remote", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}})[0], "prepared")
	}
	h.sendPut(20, 2*largeValueSize)
	beginCheckpoint(h.leader)()
	h.loop.Advance(rpc.MaxQueueTime)
	require.NotContains(t, h.output, "20: error OVERLOADED", "the shard of its primary key is available")
	require.Contains(t, h.output, "20: error BLOCKED")
	require.Contains(t, h.sendPut(20, 2*largeValueSize)[0], "prepared")
	h.sendAbort(20)
	require.Contains(t, h.sendPut(21, 2*largeValueSize)[0], "prepared", "the next transaction does not wait")

	h.exchangeRequest("remote", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: newRemotePrimaryPrewrite(13, largeValueSize)}})
	h.loop.Advance(rpc.MaxQueueTime)
	require.Contains(t, h.output, "remote: error OVERLOADED", "the locks still count for their own primary shard")
}
