package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// newPreparation returns the request that prepares a cluster on the nodes of numbers.
func newPreparation(clusterID string, numbers ...int) *wire.Request {
	var nodes []*wire.Node
	for _, number := range numbers {
		nodes = append(nodes, &wire.Node{Address: getAddress(number)})
	}
	body := &wire.AdminRequest_PrepareCluster{PrepareCluster: &wire.PrepareClusterRequest{ClusterMap: placement.CreateMap(clusterID, nodes, 1)}}
	return newAdminRequest(&wire.AdminRequest{Body: body})
}

// Each bit of schedule selects the init that takes the next step. An init prepares the nodes of its order, of which the
// first founderCount form its map, then activates the first, and ends at its first failure.
func TestEveryInterleavingOfTwoInitsCreatesAtMostOneWorkingCluster(t *testing.T) {
	for _, test := range []struct {
		orders       [2][]int
		founderCount int
	}{
		{[2][]int{{1, 2, 3}, {1, 3, 2}}, 3},
		{[2][]int{{1, 2, 3}, {2, 3, 1}}, 2},
		{[2][]int{{1, 2, 3, 4}, {3, 4, 1, 2}}, 2},
	} {
		orders, founderCount, nodeCount := test.orders, test.founderCount, len(test.orders[0])
		endStep := nodeCount + 1
		for schedule := range 1 << (2*endStep - 1) {
			c := startNodes(t, nodeCount, Config{})
			var stepCounts [2]int
			var createdIDs []string
			for ; stepCounts != [2]int{endStep, endStep}; schedule >>= 1 {
				index := schedule & 1
				if stepCounts[index] == endStep {
					index = 1 - index
				}
				clusterID, order, step := []string{"first", "second"}[index], orders[index], stepCounts[index]
				stepCounts[index]++
				if step < len(order) && c.callNode(order[step], newPreparation(clusterID, order[:founderCount]...)).Error != nil {
					stepCounts[index] = endStep
				} else if step == len(order) && c.activateNode(order[0], clusterID) == nil {
					createdIDs = append(createdIDs, clusterID)
				}
			}
			if len(createdIDs) == 0 {
				c.prepareNodes("repeated", 1, nodeCount, 1)
				require.Nil(t, c.activateNode(1, "repeated"))
				createdIDs = []string{"repeated"}
			}
			require.Len(t, createdIDs, 1)
			for number := 1; number <= nodeCount; number++ {
				c.waitUntilMember(number, createdIDs[0])
			}
			c.getTimestamp()
		}
	}
}

func TestPreparationStaysWhileItsFirstNodeIsDown(t *testing.T) {
	c := startNodes(t, 4, Config{})
	c.prepareNodes("first", 1, 3, 1)
	c.stopNode(1)
	require.Contains(t, c.callNode(2, newPreparation("second", 2, 3, 4)).Error.GetMessage(), "which node host0001:7400 may have activated")
	c.restartNode(1)
	require.Nil(t, c.callNode(2, newPreparation("second", 2, 3, 4)).Error)
	c.restartNode(1)
	require.Contains(t, c.activateNode(1, "first").GetMessage(), "not prepared")
}
