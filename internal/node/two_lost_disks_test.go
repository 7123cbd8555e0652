package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/knownbug"
)

// Only nodes 2 and 3 had the latest value. Each may return empty or on a copy from before that write.
func TestTwoLostDisksDoNotResumeWithoutTheirWrites(t *testing.T) {
	for copyCount := range 3 {
		t.Run(fmt.Sprint("copies=", copyCount), func(t *testing.T) {
			c := startCluster(t, 3, 1, Config{})
			c.writeValue("old")
			c.scheduler.Advance(time.Second)
			c.stopNode(1)
			copies := map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
			c.writeValue("new")
			c.stopNode(2)
			c.stopNode(3)
			c.restartNode(1)
			for number := 2; number <= 3; number++ {
				if number-1 <= copyCount {
					require.NoError(t, c.startNode(number, copies[number]))
				} else {
					c.startEmptyNode(number, 1)
				}
			}
			c.scheduler.Advance(30 * time.Second)
			var violation error
			if status := c.getStatus(); status != nil && status.Shards[0].LeaderNodeId != 0 {
				violation = fmt.Errorf("shard 1 has resumed with the value %q, expected no leader", c.readValue())
			}
			if copyCount == 0 {
				require.NoError(t, violation)
				c.requireRefusal([]keyspace.GroupID{1})
			} else {
				knownbug.Expect(t, violation)
			}
		})
	}
}

// The copies have a map of three nodes, so their replicas do not wait for the metadata replicas on nodes 4 and 5.
func TestTwoCopiesFromBeforeAGrowthDoNotResumeWithoutTheirWrites(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.writeValue("old")
	c.scheduler.Advance(time.Second)
	copies := map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
	c.stopNode(1)
	for number := 4; number <= 5; number++ {
		c.startEmptyNode(number, 2, 3)
		c.waitUntilMember(number, "test")
	}
	c.scheduler.Advance(20 * time.Second)
	c.writeValue("new")
	c.scheduler.Advance(reportDelay)
	c.stopNode(2)
	c.stopNode(3)
	c.restartNode(1)
	for number := 2; number <= 3; number++ {
		require.NoError(t, c.startNode(number, copies[number]))
	}
	c.scheduler.Advance(30 * time.Second)
	var violation error
	if status := c.getStatus(); status != nil && status.Shards[0].LeaderNodeId != 0 && c.readValue() != "new" {
		violation = fmt.Errorf("shard 1 has resumed with the value %q, expected no leader", c.readValue())
	}
	knownbug.Expect(t, violation)
}
