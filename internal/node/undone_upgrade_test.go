package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/test/knownbug"
)

// A node that opens no commit marker stands for the previous release. See journal/bug-commit-marker-outlasts-an-undone-upgrade.md.
func TestClusterStartsAfterARestoreUnderThePreviousRelease(t *testing.T) {
	var markers map[uint32]recovery.CommitMarker
	c := startCluster(t, 3, 1, Config{OpenCommitMarker: func(_ string, nodeID uint32, _ int) recovery.CommitMarker { return markers[nodeID] }})
	restartAllNodes := func(copies map[int]*process, nextMarkers map[uint32]recovery.CommitMarker) {
		c.scheduler.Advance(time.Second)
		markers = nextMarkers
		stopped := map[int]*process{1: c.stopNode(1), 2: c.stopNode(2), 3: c.stopNode(3)}
		if copies != nil {
			stopped = copies
		}
		for number := 1; number <= 3; number++ {
			require.NoError(t, c.startNode(number, stopped[number]))
		}
	}
	c.writeValue("old")
	c.scheduler.Advance(time.Second)
	copies := map[int]*process{1: c.copyDisk(1), 2: c.copyDisk(2), 3: c.copyDisk(3)}
	upgradeMarkers := map[uint32]recovery.CommitMarker{1: make(recovery.CommitMarker, markerSlotCount), 2: make(recovery.CommitMarker, markerSlotCount), 3: make(recovery.CommitMarker, markerSlotCount)}
	for range 3 {
		restartAllNodes(nil, upgradeMarkers)
		c.waitUntilReady()
	}
	restartAllNodes(copies, nil)
	c.waitUntilReady()
	c.writeValue("restored")

	restartAllNodes(nil, upgradeMarkers)
	c.scheduler.Advance(30 * time.Second)
	var violation error
	if status := c.getStatus(); status == nil || status.Shards[0].LeaderNodeId == 0 {
		violation = errors.New("shard 1 has no leader 30 s after the second upgrade")
	}
	knownbug.Expect(t, violation)

	restartAllNodes(nil, nil) // As after the deletion of the markers.
	c.waitUntilReady()
	require.Equal(t, "restored", c.readValue())
}
