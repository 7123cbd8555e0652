package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

func (c *cluster) findKey(shard keyspace.GroupID) []byte {
	for number := 0; ; number++ {
		if key := fmt.Append(nil, number); keyspace.LocateKey(key, len(c.getNode(1).ClusterMap().Groups)-1) == shard {
			return key
		}
	}
}

// prewriteValue locks the key of shard for a transaction whose primary is the key of shard 1. With no other participant, it commits.
func (c *cluster) prewriteValue(shard keyspace.GroupID, startTS keyspace.Timestamp, value string, participants ...keyspace.GroupID) *wire.Error {
	return c.callLeader(&wire.Request{Group: shard, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: startTS, Primary: c.findKey(1), Participants: participants, OnePhase: len(participants) == 1, TtlMs: 60_000,
		Mutations: []*wire.Mutation{{Key: c.findKey(shard), Value: []byte(value)}},
	}}}).Error
}

// readValue returns "" if shard 1 does not answer. The client repeats a request that waits, so this sets the limit.
func (c *cluster) readValue() (value string) {
	body := &wire.Request_Read{Read: &wire.ReadRequest{Ts: c.getTimestamp(), Keys: [][]byte{c.findKey(1)}}}
	c.client.Call(&wire.Request{Group: 1, Body: body}, 5*time.Second, func(response *wire.Response) {
		if response.Error == nil {
			value = string(response.GetRead().Values[0].Value)
		}
	})
	c.scheduler.Advance(10 * time.Second)
	return value
}

func (c *cluster) recoverAndWait(number int) {
	c.recoverNode(number, uint64(c.scheduler.Now().Milliseconds()))
	c.scheduler.Advance(15 * time.Second)
}

// The dead node and the emptied node's former host are a majority of the shard, but not of the metadata group.
func TestOracleRefusesAShardMajorityFromBeforeRecover(t *testing.T) {
	for _, returnsRecoveredNode := range []bool{true, false} {
		t.Run(fmt.Sprint("returns recovered node ", returnsRecoveredNode), func(t *testing.T) {
			markers := map[uint32]recovery.Marker{}
			c := startCluster(t, 5, 1, Config{OpenMarker: func(_ string, nodeID uint32, groupCount int) recovery.Marker {
				if markers[nodeID] == nil {
					markers[nodeID] = make(recovery.Marker, groupCount)
				}
				return markers[nodeID]
			}})
			members := c.getNode(1).ClusterMap().Groups[1].NodeIds
			recovered, moved, dead := int(members[0]), int(members[1]), int(members[2])
			require.Nil(t, c.prewriteValue(1, c.getTimestamp(), "old", 1))
			c.scheduler.Advance(time.Second)

			c.stopNode(dead)
			formerProcess, formerMarker := c.stopNode(moved), markers[members[1]]
			delete(markers, members[1])
			c.startEmptyNode(moved, recovered)
			c.scheduler.Advance(5 * time.Second)
			c.recoverAndWait(recovered)
			require.Nil(t, c.prewriteValue(1, c.getTimestamp(), "new", 1))

			c.stopNode(recovered)
			c.stopNode(moved)
			markers[members[1]] = formerMarker
			require.NoError(t, c.startNode(moved, formerProcess))
			c.restartNode(dead)
			c.scheduler.Advance(2 * time.Second)
			require.Empty(t, c.readValue())

			if returnsRecoveredNode {
				c.restartNode(recovered)
				c.recoverAndWait(recovered)
				require.Equal(t, "new", c.readValue())
			} else {
				c.recoverAndWait(moved)
				c.recoverAndWait(dead)
				require.Equal(t, "old", c.readValue(), "the operator has accepted the loss")
			}
		})
	}
}

// newProvenCommit returns the Commit of a transaction of prewriteValue, with the proofs of the shards 1 and 2.
func (c *cluster) newProvenCommit(signer *proof.Signer, startTS, commitTS keyspace.Timestamp) *wire.Request {
	commit := &wire.CommitRequest{StartTs: startTS, Primary: c.findKey(1), CommitTs: commitTS}
	for _, shard := range []keyspace.GroupID{1, 2} { // The proofs from before the loss are valid.
		secret := signer.DerivePrewriteSecret(startTS, txnstate.ID{Primary: commit.Primary}.HashPrimary(), shard)
		commit.PrewriteProofs = proof.SignPrewrite(secret, commitTS).AppendTo(commit.PrewriteProofs)
	}
	return &wire.Request{Group: 1, Body: &wire.Request_Commit{Commit: commit}}
}

// Shard 2 has lost its lock and announces a recovery fence, while shard 1 gets neither the broadcast nor the watermarks.
func TestCommitDoesNotOvertakeARecoveryFenceThatMissesItsShard(t *testing.T) {
	var signer proof.Signer
	for phase := range 10 {
		c := startCluster(t, 3, 2, Config{ProofKey: signer.GetOrCreateKey()})
		startTS := c.getTimestamp()
		require.Nil(t, c.prewriteValue(1, startTS, "value", 1, 2))
		commitTS := c.getTimestamp()
		c.scheduler.Advance(5*time.Second + time.Duration(phase)*100*time.Millisecond)
		c.dropsRequest = func(request *wire.Request) bool {
			return request.GetAdmin().GetReport() != nil || request.GetFence() != nil && request.Group == 1
		}
		require.Nil(t, c.callLeader(&wire.Request{Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: c.getTimestamp(), IsRecovery: true}}}).Error)
		response := c.callLeader(c.newProvenCommit(&signer, startTS, commitTS))
		require.Equal(t, wire.TxnState_ABORTED, response.GetStatus().GetState(), "phase %d", phase)
	}
}

// Only shard 2 has its lock, as if a recovery had discarded that of the primary.
func TestCommitPreparedWithoutItsPrimaryLockReleasesTheOthers(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	startTS := c.getTimestamp()
	require.Nil(t, c.prewriteValue(2, startTS, "value", 1, 2))
	clusterTag := coordinator.NewClusterTag("test")
	prepared := coordinator.PreparedTxn{
		ID: coordinator.TxnID{StartTS: startTS, Primary: c.findKey(1), Cluster: clusterTag}, CommitTS: c.getTimestamp(), Participants: []keyspace.GroupID{1, 2},
	}
	require.Nil(t, c.callLeader(&wire.Request{Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: c.getTimestamp(), IsRecovery: true}}}).Error)

	var commitErr error
	coordinator.New(coordinator.Config{Loop: c.scheduler, Router: c.client, ShardCount: 2, ClusterTag: clusterTag}).
		CommitPrepared(prepared, func(_ coordinator.Outcome, err error) { commitErr = err })
	c.scheduler.Advance(time.Second)
	require.ErrorIs(t, commitErr, coordinator.ErrTxnAborted)
	response := c.callLeader(&wire.Request{Group: 2, Body: &wire.Request_ListLocks{ListLocks: new(wire.ListLocksRequest)}})
	require.Nil(t, response.Error)
	require.Empty(t, response.GetLocks().GetTransactions())
}

// Node 3 is lost and node 2 is wiped, so only a recovery of node 1 ends the outage.
func TestRecoverReportsNoEmptyReplica(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	before := c.getTimestamp()
	c.stopNode(3)
	c.stopNode(2)
	c.scheduler.Advance(5 * time.Second)
	require.NoError(t, c.startNode(2, nil))
	c.scheduler.Advance(5 * time.Second)
	require.Len(t, c.getNode(2).GetStatus().Report.Replicas, 2)

	request := newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Recover{Recover: new(wire.RecoverRequest)}})
	response := c.callNode(2, request)
	require.Nil(t, response.Error)
	require.Empty(t, response.GetAdmin().GetRecover().Replicas)
	require.NotNil(t, c.callLeader(newTimestampRequest()).Error)

	require.Len(t, c.callNode(1, request).GetAdmin().GetRecover().Replicas, 2)
	require.Greater(t, c.getTimestamp(), before)
}
