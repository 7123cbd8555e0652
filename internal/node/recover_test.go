package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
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
