package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// These tests send the envelopes of a lightly loaded client of version 5. test/chaos runs real ones.

func startVersion5Cluster(t *testing.T) *settlementCluster {
	versions := clusterversion.Range{Oldest: clusterversion.Version5, Latest: clusterversion.Version5}
	return startSettlementClusterWith(t, Config{Upgrade: UpgradeConfig{Versions: versions}})
}

func (c *cluster) newEnvelope(shard keyspace.GroupID, request *wire.Request) *wire.Request {
	encoded, err := request.MarshalVT()
	require.NoError(c.t, err)
	forward := &wire.ForwardRequest{Request: encoded, TimeoutMs: 5000}
	return &wire.Request{Group: shard, Body: &wire.Request_Forward{Forward: forward}}
}

func (c *cluster) unwrapResponse(envelope *wire.Response) *wire.Response {
	require.Nil(c.t, envelope.Error)
	require.IsType(c.t, new(wire.Response_Forwarded), envelope.Body)
	response := new(wire.Response)
	require.NoError(c.t, response.UnmarshalVT(envelope.GetForwarded()))
	return response
}

func (c *cluster) callDelegate(shard keyspace.GroupID, request *wire.Request) *wire.Response {
	return c.unwrapResponse(c.callLeader(c.newEnvelope(shard, request)))
}

// newDelegateCommit writes the keys of both shards.
func (c *settlementCluster) newDelegateCommit(startTS keyspace.Timestamp) *wire.Request {
	commit := &wire.ProxyCommitRequest{StartTs: startTS, Primary: c.findKey(1), Participants: []uint32{1, 2}}
	for _, shard := range commit.Participants {
		put := &wire.Mutation{Operation: wire.Operation_PUT, Key: c.findKey(shard), Value: []byte("value")}
		commit.Prewrites = append(commit.Prewrites, &wire.PrewriteRequest{Mutations: []*wire.Mutation{put}})
	}
	return &wire.Request{Group: 1, Body: &wire.Request_DelegateCommit{DelegateCommit: commit}}
}

func TestCopiesOfADelegatedCommitReportOneOutcome(t *testing.T) {
	c := startVersion5Cluster(t)
	commit := c.newDelegateCommit(c.callDelegate(2, newTimestampRequest()).GetTimestamps().First)
	var results []*wire.ProxyCommitResponse
	recordResult := func(envelope *wire.Response) {
		results = append(results, c.unwrapResponse(envelope).GetDelegateCommit())
	}
	for _, shard := range []keyspace.GroupID{1, 2, 2} {
		c.client.Call(c.newEnvelope(shard, commit), 5*time.Second, recordResult)
	}
	c.waitUntil(time.Millisecond, func() bool { return len(results) == 3 })
	c.scheduler.Advance(time.Second)
	recordResult(c.callLeader(c.newEnvelope(1, commit)))

	for _, result := range results {
		require.Equal(t, wire.TxnState_COMMITTED, result.GetState())
		require.Equal(t, results[0].CommitTs, result.CommitTs)
	}
	require.Len(t, c.listWrittenShards(c.beginTxn()), 2)
}

func TestDelegatedCommitReportsItsConflict(t *testing.T) {
	c := startVersion5Cluster(t)
	earlierTS, laterTS := c.getTimestamp(), c.getTimestamp()
	result := c.callDelegate(2, c.newDelegateCommit(laterTS)).GetDelegateCommit()
	require.Equal(t, wire.TxnState_COMMITTED, result.GetState())

	result = c.callDelegate(2, c.newDelegateCommit(earlierTS)).GetDelegateCommit()
	require.Equal(t, wire.TxnState_ABORTED, result.GetState())
	require.Equal(t, wire.ErrorCode_CONFLICT, result.Cause.GetCode())
}

// The client believes ABORTED, although the first copy has committed.
func TestCopyOfADelegatedCommitReportsNoAbortWithoutItsPrimary(t *testing.T) {
	c := startVersion5Cluster(t)
	commit := c.newDelegateCommit(c.getTimestamp())
	require.Equal(t, wire.TxnState_COMMITTED, c.callDelegate(1, commit).GetDelegateCommit().GetState())
	c.partitionShards()

	response := c.callDelegate(2, commit)
	require.Equal(t, wire.TxnState_NONE, response.GetDelegateCommit().GetState())
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, response.Error.GetCode())
}

func TestStoppingDelegateLeavesACommitToAnotherNode(t *testing.T) {
	c := startVersion5Cluster(t)
	commit := c.newDelegateCommit(c.getTimestamp())
	number := int(c.getStatus().Shards[1].LeaderNodeId)
	c.getNode(number).GetCoordinator().Drain(func() {})
	c.scheduler.Advance(time.Millisecond)

	require.Equal(t, wire.ErrorCode_NOT_LEADER, c.callNode(number, c.newEnvelope(2, commit)).Error.GetCode())
	require.Equal(t, wire.TxnState_COMMITTED, c.callDelegate(1, commit).GetDelegateCommit().GetState())
}

func TestEnvelopeIsRedirectedOrRelayedToTheLeaderOfItsShard(t *testing.T) {
	c := startVersion5Cluster(t)
	leaderID := c.getStatus().Shards[1].LeaderNodeId
	members := c.getNode(1).ClusterMap().Groups[2].NodeIds
	followerID := members[0]
	if followerID == leaderID {
		followerID = members[1]
	}
	envelope := c.newEnvelope(2, newTimestampRequest())
	redirect := c.callNode(int(followerID), envelope.CloneVT()).Error
	require.Equal(t, wire.ErrorCode_NOT_LEADER, redirect.GetCode())
	require.Equal(t, getAddress(int(leaderID)), redirect.LeaderAddress)

	ping := &wire.Request{Group: 2, Relay: true, Body: &wire.Request_Ping{Ping: new(wire.PingRequest)}}
	require.Nil(t, c.callNode(int(followerID), ping).Error)
	envelope.Relay = true
	require.NotZero(t, c.unwrapResponse(c.callNode(int(followerID), envelope)).GetTimestamps().GetFirst())
}

func TestEnvelopeGivesAClientNoRightsOfANode(t *testing.T) {
	c := startVersion5Cluster(t)
	raise := newTimestampRequest()
	raise.GetGetTimestamps().Above = 1 << 60
	malformed := &wire.Request_Forward{Forward: &wire.ForwardRequest{Request: []byte{0xff}}}
	for _, envelope := range []*wire.Request{
		c.newEnvelope(1, raise),
		c.newEnvelope(1, newAdminRequest(new(wire.AdminRequest))),
		c.newEnvelope(1, c.newEnvelope(1, newTimestampRequest())),
		c.newEnvelope(keyspace.MetadataGroup, newTimestampRequest()),
		{Group: 1, Body: malformed},
	} {
		require.Equal(t, wire.ErrorCode_INVALID_REQUEST, c.callLeader(envelope).Error.GetCode(), envelope)
	}
}
