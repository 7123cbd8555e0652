package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

const markerSlotCount = keyspace.MaxShardCount + 1

// Like TestTwoLostDisksDoNotResumeWithoutTheirWrites, but each node keeps its restart marker, which proves its copy stale.
func TestTwoLostDisksWithMarkersDoNotResumeWithoutTheirWrites(t *testing.T) {
	checkTwoMarkedDisks(t, 0, func() Config {
		markers := map[uint32]recovery.Marker{1: make(recovery.Marker, markerSlotCount), 2: make(recovery.Marker, markerSlotCount), 3: make(recovery.Marker, markerSlotCount)}
		return Config{OpenMarker: func(_ string, nodeID uint32, _ int) recovery.Marker { return markers[nodeID] }}
	})
}

// Each node keeps only its commit marker, which lags by two heartbeats.
func TestTwoLostDisksDoNotResumeWithoutTheirWritesAfterAReboot(t *testing.T) {
	checkTwoMarkedDisks(t, 250*time.Millisecond, func() Config {
		markers := map[uint32]recovery.CommitMarker{1: make(recovery.CommitMarker, markerSlotCount), 2: make(recovery.CommitMarker, markerSlotCount), 3: make(recovery.CommitMarker, markerSlotCount)}
		return Config{OpenCommitMarker: func(_ string, nodeID uint32, _ int) recovery.CommitMarker { return markers[nodeID] }}
	})
}

// checkTwoMarkedDisks loses the disks of nodes 2 and 3 at stopDelay after a write.
func checkTwoMarkedDisks(t *testing.T, stopDelay time.Duration, makeConfig func() Config) {
	for copyCount := 1; copyCount <= 2; copyCount++ {
		t.Run(fmt.Sprint("copies=", copyCount), func(t *testing.T) {
			c := startCluster(t, 3, 1, makeConfig())
			c.writeValue("old")
			c.scheduler.Advance(time.Second)
			c.stopNode(1)
			copies := map[int]*process{2: c.copyDisk(2), 3: c.copyDisk(3)}
			c.writeValue("new")
			c.scheduler.Advance(stopDelay)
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
			if status := c.getStatus(); status != nil && status.Shards[0].LeaderNodeId != 0 {
				t.Fatalf("shard 1 has resumed with the value %q, expected no leader", c.readValue())
			}
			c.requireRefusal([]keyspace.GroupID{1})
			require.Equal(t, []keyspace.GroupID{1}, c.recoverWithLoss().LossyShards)
			require.Equal(t, "old", c.readValue())
		})
	}
}
