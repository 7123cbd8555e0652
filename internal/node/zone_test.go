package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestClusterWithZonesRefusesANodeWithoutOne(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	hasZoneProblem := func(status *wire.ClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem *wire.Problem) bool { return strings.Contains(problem.Description, "no zone") })
	}
	restartInZone := func(number int, zone string) {
		c.config.Zone = zone
		c.restartNode(number)
		c.waitUntilReady()
	}
	restartInZone(1, "a")
	c.waitForStatus(hasZoneProblem)
	restartInZone(2, "") // A crash while zones are being introduced.
	restartInZone(2, "b")
	restartInZone(3, "c")
	c.waitForStatus(func(status *wire.ClusterStatus) bool { return !hasZoneProblem(status) })
	c.scheduler.Advance(5 * time.Second)

	c.config.Zone = ""
	require.ErrorContains(t, c.startNode(3, c.stopNode(3)), "start it with --zone")
	for _, number := range []int{3, 4} { // A wiped node and a new one.
		c.startEmptyNode(number, 1)
		c.waitUntil(100*time.Millisecond, func() bool { return c.getNode(number).failure != nil })
		require.ErrorContains(t, c.stopNode(number).failure, "start it with --zone")
	}
	require.Len(t, c.getStatus().Nodes, 3)
	require.Equal(t, "c", c.getStatus().Nodes[2].Zone)
}
