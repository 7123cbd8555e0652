package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/shard/readregistry"
	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) registerRead(startTS keyspace.Timestamp, hash uint64) *wire.Response {
	read := &wire.ReadRequest{Ts: startTS, RegisteredToken: &wire.ReadToken{Hash: hash, Content: []byte("token")}}
	return h.callLeader(&wire.Request{Body: &wire.Request_Read{Read: read}})
}

func (h *harness) prewriteWithReads(startTS keyspace.Timestamp, hashes ...uint64) wire.ErrorCode {
	request, digest := newPrewriteRequest(startTS, []byte(localTag)), readregistry.EmptyDigest
	for _, hash := range hashes {
		digest = digest.Add(hash)
	}
	request.GetPrewrite().ReadSetDigest, request.GetPrewrite().Mutations = uint64(digest), nil
	return h.callLeader(request).Error.GetCode()
}

// electLeader returns the first timestamp that the oracle issues in the new term.
func (h *harness) electLeader() keyspace.Timestamp {
	h.oracleCalls = nil
	h.changeLeader()
	ts := h.leader.state.LeaseEnd() + 1
	h.oracleCalls[0](ts, nil)
	h.replicate()
	return ts
}

func TestRepeatedPrewriteWithFewerReadsIsRefused(t *testing.T) {
	h := newHarness(t)
	h.registerRead(10, 1)
	h.registerRead(10, 2)
	require.Equal(t, wire.ErrorCode_READS_OMITTED, h.prewriteWithReads(10, 1))
	require.Zero(t, h.prewriteWithReads(10, 1, 2))
	require.Equal(t, wire.ErrorCode_READS_OMITTED, h.prewriteWithReads(10, 1))
	h.registerRead(10, 4)
	require.Zero(t, h.prewriteWithReads(10, 1, 2), "the mutations precede the last read")

	h.electLeader()
	require.Zero(t, h.prewriteWithReads(10, 1, 2))
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(10, 1))
}

func TestLeaderThatStartsFromACheckpointTrustsOnlyLaterRegistrations(t *testing.T) {
	h := newHarness(t)
	h.registerRead(10, 1)
	h.isPaused = true // A deposed leader can apply no further entry.
	require.Nil(t, h.registerRead(20, 1))
	require.Nil(t, h.registerRead(h.leader.state.LeaseEnd()+1, 1))

	laterTS := h.electLeader()
	require.Nil(t, h.registerRead(10, 2).Error)
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(10, 2))
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(10))
	require.Zero(t, h.prewriteWithReads(20))
	h.registerRead(laterTS, 2)
	require.Zero(t, h.prewriteWithReads(laterTS, 2))
}

func TestRunningFollowerTakesOverRegisteredReads(t *testing.T) {
	h := newHarness(t)
	h.registerRead(10, 1)
	h.registerRead(10, 2)
	h.leader.StopLeading()
	h.leader, h.follower, h.oracleCalls = h.follower, h.leader, nil
	h.leader.StartLeading()
	h.oracleCalls[0](h.leader.state.LeaseEnd()+1, nil)
	h.replicate()
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(10, 2))
	require.Equal(t, wire.ErrorCode_TXN_ABORTED, h.prewriteWithReads(10))
	require.Zero(t, h.prewriteWithReads(10, 1, 2))
}

func TestDecisionAndSafePointDropRegisteredReads(t *testing.T) {
	h := newHarness(t)
	for _, startTS := range []keyspace.Timestamp{10, 20, 30} {
		h.registerRead(startTS, 1)
	}
	h.leader.SetWatermarks(&wire.Watermarks{SafePoint: 20})
	h.callLeader(&wire.Request{Body: &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: 30, Primary: []byte(localTag)}}})
	for startTS, expectedCount := range map[keyspace.Timestamp]int{10: 0, 20: 1, 30: 0} {
		require.Len(t, h.leader.registeredReads.ListContents(startTS), expectedCount)
	}
}
