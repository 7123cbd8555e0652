package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) registerNode(address string) *result {
	return h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_RegisterNode{RegisterNode: &wire.RegisterNodeRequest{Address: address}}})
}

func (h *harness) setNodeState(nodeID uint32, state wire.NodeState) *wire.Error {
	body := &wire.AdminRequest_SetNodeState{SetNodeState: &wire.SetNodeStateRequest{NodeId: nodeID, State: state}}
	return h.callAdmin(&wire.AdminRequest{Body: body}).response.Error
}

func TestRegistrationIsIdempotentAndAnsweredOnlyWhenCommitted(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	h.hasNoQuorum = true
	results := []*result{h.registerNode("new:1"), h.registerNode("new:1")}
	require.Nil(t, h.sendReport(1).ClusterMap, "an uncommitted map stays on the leader")
	h.changeLeader()
	for _, r := range results {
		require.Equal(t, wire.ErrorCode_NOT_LEADER, r.response.Error.GetCode())
	}
	for range 2 {
		clusterMap := h.registerNode("new:1").response.GetAdmin().GetClusterMap()
		require.Len(t, clusterMap.Nodes, 4)
		require.EqualValues(t, 2, clusterMap.Version)
	}
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, h.registerNode("no port").response.Error.GetCode())
}

func TestNodeIsDrainedBeforeItIsRemoved(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	require.Contains(t, h.setNodeState(1, wire.NodeState_DRAINING).GetMessage(), "add a node first")
	require.Contains(t, h.setNodeState(9, wire.NodeState_DRAINING).GetMessage(), "no node 9")
	h.registerNode("new:1")
	require.Contains(t, h.setNodeState(1, wire.NodeState_REMOVED).GetMessage(), "drained first")
	require.Nil(t, h.setNodeState(1, wire.NodeState_DRAINING))
	require.Contains(t, h.setNodeState(1, wire.NodeState_REMOVED).GetMessage(), "still holds replicas")

	h.run(5 * time.Second)
	for range 2 {
		require.Nil(t, h.setNodeState(1, wire.NodeState_REMOVED))
	}
	require.Contains(t, h.setNodeState(1, wire.NodeState_ACTIVE).GetMessage(), "has been removed")
	require.Len(t, h.getStatus().Nodes, 3)
	require.EqualValues(t, 5, h.registerNode("host1:1").response.GetAdmin().GetClusterMap().Nodes[4].Id, "an ID is never reused")
}

func TestUnresponsiveNodeIsReportedProbedAndThenReplaced(t *testing.T) {
	h := startHarness(t, 4, Settings{})
	require.False(t, h.getStatus().Ready)
	h.run(time.Second)
	require.True(t, h.getStatus().Ready)
	require.Empty(t, h.getStatus().Problems)

	h.unresponsiveNodes[2] = true
	h.run(4 * time.Minute)
	status := h.getStatus()
	require.False(t, status.Ready)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0].Description, "host2:1 is not reporting")
	require.Contains(t, h.probed, "host2:1")
	require.EqualValues(t, 1, status.MapVersion)

	h.run(70 * time.Second)
	status = h.getStatus()
	require.True(t, status.Ready)
	require.Zero(t, status.Nodes[1].ReplicaCount)
	require.False(t, status.Nodes[1].HoldsMetadata)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	for _, r := range []*result{
		h.call(&wire.Request{Body: &wire.Request_Read{Read: new(wire.ReadRequest)}}),
		h.callAdmin(new(wire.AdminRequest)),
		h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: &wire.NodeReport{NodeId: 9}}}),
	} {
		require.Equal(t, wire.ErrorCode_INVALID_REQUEST, r.response.Error.GetCode())
	}
}

func TestReportUnderTheIDOfAnotherNodeIsRefused(t *testing.T) {
	h := startHarness(t, 2, Settings{})
	response := h.callAdmin(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: &wire.NodeReport{NodeId: 2, Address: "other:1"}}}).response
	require.Contains(t, response.Error.GetMessage(), "other:1 reports under its ID")
	require.False(t, h.getStatus().Nodes[1].Live)
}
