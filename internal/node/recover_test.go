package node

import (
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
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
	return c.callLeader(c.newPrewriteRequest(shard, startTS, value, participants...)).Error
}

func (c *cluster) newPrewriteRequest(shard keyspace.GroupID, startTS keyspace.Timestamp, value string, participants ...keyspace.GroupID) *wire.Request {
	return &wire.Request{Group: shard, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: startTS, Primary: c.findKey(1), Participants: participants, OnePhase: len(participants) == 1, TtlMs: 60_000,
		Mutations: []*wire.Mutation{{Key: c.findKey(shard), Value: []byte(value)}},
	}}}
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
