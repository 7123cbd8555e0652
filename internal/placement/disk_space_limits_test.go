package placement

import (
	"fmt"
	"testing"

	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// The four remaining disks equal those that held all replicas before. See journal/bug-balancing-blocks-a-replacement.md.
func TestDrainFinishesAfterBalancingOverAnAddedNode(t *testing.T) {
	c := newDiskCluster(24)
	addNode(c.clusterMap, "0")
	c.completeMoves(t)
	c.clusterMap.Nodes[0].State = wire.NodeState_DRAINING
	c.completeMoves(t)
	var violation error
	if groupCount := countGroupsOn(c.clusterMap, 1); groupCount > 0 {
		violation = fmt.Errorf("the draining node keeps %d replicas", groupCount)
	}
	knownbug.Expect(t, violation)
}
