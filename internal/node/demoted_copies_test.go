package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// The copies are both voters of their configuration. Node 1 has regained its vote since, is current, and runs throughout.
func TestTwoCopiesFromADemotionDoNotResumeWithoutTheirWrites(t *testing.T) {
	const shardCount = 16
	c := startCluster(t, 3, shardCount, Config{})
	c.stopNode(1)
	c.scheduler.Advance(10 * time.Second)
	copies := map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
	c.restartNode(1)
	c.waitUntilReady()
	for shard := keyspace.GroupID(1); shard <= shardCount; shard++ {
		request := c.newPrewriteRequest(shard, c.getTimestamp(), "new", shard)
		request.GetPrewrite().Primary = c.findKey(shard)
		require.Nil(t, c.callLeader(request).Error)
	}
	c.scheduler.Advance(reportDelay)
	c.stopNode(2)
	c.stopNode(3)
	c.scheduler.Advance(5 * time.Second)
	for number := 2; number <= 3; number++ {
		require.NoError(t, c.startNode(number, copies[number]))
	}
	c.waitUntilReady()
	for shard := keyspace.GroupID(1); shard <= shardCount; shard++ {
		body := &wire.Request_Read{Read: &wire.ReadRequest{Ts: c.getTimestamp(), Keys: [][]byte{c.findKey(shard)}}}
		response := c.callLeader(&wire.Request{Group: shard, Body: body})
		require.Nil(t, response.Error)
		require.Equal(t, "new", string(response.GetRead().Values[0].Value), "shard %d", shard)
	}
}
