package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-metadata-majority-in-one-zone.md.
func TestReplacementBesideAFullNodeGivesNoZoneAMetadataMajority(t *testing.T) {
	const deadID, fullID = 5, 7
	clusterMap := createMapInZones("aaabbc")
	addNode(clusterMap, "b")
	require.Contains(t, clusterMap.Groups[keyspace.MetadataGroup].NodeIds, uint32(deadID))
	requireSeparated(t, clusterMap, getZone)

	clusterMap, _ = rebalanceFully(t, clusterMap, map[uint32]Health{deadID: Dead, fullID: DiskFull})
	memberIDs, countByZone := clusterMap.Groups[keyspace.MetadataGroup].NodeIds, map[string]int{}
	var violation error
	for _, nodeID := range memberIDs {
		zone := FindNode(clusterMap, nodeID).Zone
		if countByZone[zone]++; countByZone[zone] > len(memberIDs)/2 {
			violation = fmt.Errorf("zone %s has a majority of the metadata group on nodes %v", zone, memberIDs)
		}
	}
	knownbug.Expect(t, violation)
}
