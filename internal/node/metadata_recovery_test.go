package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/test/knownbug"
)

// splitNodes returns the node numbers of the metadata group, of shard 1, and of neither. The two groups must share no node.
func (c *cluster) splitNodes() (metadata, shard, others []int) {
	groups := c.getNode(1).ClusterMap().Groups
	for number := 1; number <= len(c.processes); number++ {
		switch {
		case slices.Contains(groups[keyspace.MetadataGroup].NodeIds, uint32(number)):
			metadata = append(metadata, number)
		case slices.Contains(groups[1].NodeIds, uint32(number)):
			shard = append(shard, number)
		default:
			others = append(others, number)
		}
	}
	require.Len(c.t, shard, 3)
	return metadata, shard, others
}

func (c *cluster) stopNodes(numbers ...int) {
	for _, number := range numbers {
		c.stopNode(number)
	}
}

// recoverMetadataGroup discards the entries that followed the stop of voters[0]. Two voters lose their disks, and two stay down.
func (c *cluster) recoverMetadataGroup(voters []int, markers map[uint32]recovery.Marker) {
	c.stopNodes(voters[1:]...)
	c.restartNode(voters[0])
	for _, number := range voters[1:3] {
		delete(markers, uint32(number))
		c.startEmptyNode(number, voters[0])
	}
	c.scheduler.Advance(5 * time.Second)
	c.recoverAndWait(voters[0])
}

func newMarkerConfig(markers map[uint32]recovery.Marker) Config {
	return Config{OpenMarker: func(_ string, nodeID uint32, groupCount int) recovery.Marker {
		if markers[nodeID] == nil {
			markers[nodeID] = make(recovery.Marker, groupCount)
		}
		return markers[nodeID]
	}}
}

// epochSource is what can tell a recovered metadata group of a shard's epoch.
type epochSource int

const (
	noSource       epochSource = iota
	uninvolvedNode             // It runs during the recovery of the metadata group.
	returningNode              // The shard's recovered node runs for a while afterward.
)

// startStaleMajority recovers shard 1, which then has the value "new", and makes the metadata group lose that epoch. It then
// starts the dead node and the emptied node's former host, which have the value "old". The recovered node is down.
func startStaleMajority(t *testing.T, source epochSource) (c *cluster, recovered int) {
	markers := map[uint32]recovery.Marker{}
	c = startCluster(t, 11, 2, newMarkerConfig(markers)) // The oracle needs shard 2 to check for a restore.
	metadata, shard, others := c.splitNodes()
	recovered, moved, dead := shard[0], shard[1], shard[2]
	require.Nil(t, c.prewriteValue(1, c.getTimestamp(), "old", 1))
	c.scheduler.Advance(time.Second)

	c.stopNodes(metadata[0], dead)
	formerProcess, formerMarker := c.stopNode(moved), markers[uint32(moved)]
	delete(markers, uint32(moved))
	c.startEmptyNode(moved, recovered)
	c.scheduler.Advance(5 * time.Second)
	c.recoverAndWait(recovered)
	require.Nil(t, c.prewriteValue(1, c.getTimestamp(), "new", 1))

	c.stopNodes(recovered, moved)
	if source != uninvolvedNode {
		c.stopNodes(others...)
	}
	c.recoverMetadataGroup(metadata, markers)
	for _, number := range others {
		c.restartNode(number)
	}
	if source == returningNode {
		c.restartNode(recovered)
		c.scheduler.Advance(5 * time.Second)
		c.stopNode(recovered)
	}

	markers[uint32(moved)] = formerMarker
	require.NoError(t, c.startNode(moved, formerProcess))
	c.restartNode(dead)
	c.scheduler.Advance(5 * time.Second)
	return c, recovered
}

func TestRecoveredMetadataGroupRefusesAShardMajorityFromBeforeRecover(t *testing.T) {
	for name, source := range map[string]epochSource{"an uninvolved node runs": uninvolvedNode, "the recovered node returns later": returningNode} {
		t.Run(name, func(t *testing.T) {
			c, recovered := startStaleMajority(t, source)
			require.Empty(t, c.readValue())
			c.restartNode(recovered)
			c.recoverAndWait(recovered)
			require.Equal(t, "new", c.readValue())
		})
	}
}

func TestMetadataGroupRecoveredWithoutAShardEpochRefusesTheStaleMajority(t *testing.T) {
	c, _ := startStaleMajority(t, noSource)
	var violation error
	if value := c.readValue(); value != "" {
		violation = fmt.Errorf("shard 1 returned %q while the only nodes with the value %q were down", value, "new")
	}
	knownbug.Expect(t, violation)
}
