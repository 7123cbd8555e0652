package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

// newLargeStatus returns 384 nodes and 128 shards, with the first downCount nodes down.
func newLargeStatus(downCount uint32) *wire.ClusterStatus {
	status := &wire.ClusterStatus{ClusterId: "test", Ready: downCount == 0, Metadata: &wire.GroupStatus{LeaderNodeId: 384}}
	for id := uint32(1); id <= 384; id++ {
		status.Nodes = append(status.Nodes, &wire.NodeStatus{Id: id, Address: fmt.Sprintf("host%d:7400", id), Live: id > downCount})
		if id <= downCount {
			status.Problems = append(status.Problems, &wire.Problem{Description: fmt.Sprintf("node %d is down", id), Action: "start it"})
		}
	}
	for group := uint32(1); group <= 128; group++ {
		status.Shards = append(status.Shards, &wire.GroupStatus{Group: group, LeaderNodeId: 384, Ready: 3*group-2 > downCount})
	}
	return status
}

func TestStatusOfALargeClusterShowsOnlyWhatNeedsAttention(t *testing.T) {
	healthy := formatStatus(newLargeStatus(0), false)
	require.Contains(t, healthy, "is healthy")
	require.NotContains(t, healthy, "NODE")

	oneDown := formatStatus(newLargeStatus(1), false)
	require.Contains(t, oneDown, "is degraded")
	require.Contains(t, oneDown, "- node 1 is down\n  Action: start it")
	require.Contains(t, oneDown, "host1:7400")
	require.NotContains(t, oneDown, "host2:7400")

	manyDown := formatStatus(newLargeStatus(100), false)
	require.Contains(t, manyDown, "and 88 more")
	require.Less(t, strings.Count(manyDown, "\n"), 70)

	require.Contains(t, formatStatus(newLargeStatus(100), true), "host384:7400")
}

func TestNodeRowDistinguishesACooldownFromItsCause(t *testing.T) {
	for expectedState, nodeHealth := range map[string]*wire.NodeHealth{
		"live, blocked storage":          {Condition: wire.HealthCondition_HEALTH_BLOCKED, Cause: wire.DelayCause_DELAY_STORAGE, Detail: "stall"},
		"live, recently blocked storage": {Condition: wire.HealthCondition_HEALTH_COOLDOWN, Cause: wire.DelayCause_DELAY_STORAGE, Detail: "stall"},
		"live, slow disk":                {Condition: wire.HealthCondition_HEALTH_SLOW, Cause: wire.DelayCause_DELAY_DISK},
		"live, recently slow disk":       {Condition: wire.HealthCondition_HEALTH_COOLDOWN, Cause: wire.DelayCause_DELAY_DISK},
	} {
		require.Contains(t, formatNodeRow(&wire.NodeStatus{Live: true, Health: nodeHealth}), "\t"+expectedState+"\t")
	}
}
