package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
)

func TestRestartedOnlyVoterKeepsItsMapUntilEachNodeHasReported(t *testing.T) {
	h := startHarness(t, 1, Settings{})
	h.voters, h.silentNodes[2] = []uint64{1}, true
	for _, address := range []string{"host2:1", "host3:1"} {
		require.Nil(t, h.registerNode(address).response.Error, "a node of the same term blocks nothing")
	}
	h.changeLeader()
	version := h.clusterMap.Version
	h.run(time.Hour)
	require.Contains(t, h.registerNode("host4:1").response.Error.GetMessage(), "node 2 has not reported")
	h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: &wire.NodeReport{NodeId: 1, Zone: "other"}}})
	require.Equal(t, version, h.clusterMap.Version)

	h.sendReport(2)
	require.Nil(t, h.registerNode("host4:1").response.Error)
}

func TestReportFromAnotherHistoryIsRefused(t *testing.T) {
	h := startHarness(t, 2, Settings{})
	h.voters = []uint64{1}
	for expected, report := range map[string]*wire.NodeReport{
		"other:1 reports under its ID": {NodeId: 2, Address: "other:1"},
		"knows the voters [1 2]": {
			NodeId: 2, Address: "host2:1", Replicas: []*wire.ReplicaReport{{Status: &wire.ReplicaStatus{VoterNodeIds: []uint32{1, 2}}}},
		},
	} {
		response := h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: report}}).response
		require.Contains(t, response.Error.GetMessage(), expected)
		require.False(t, h.getStatus().Nodes[1].Live)
	}
}
