package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) appendNodes(count int, state wire.NodeState) {
	h.group.leader.editMap(func(next *wire.ClusterMap) {
		for range count {
			id := uint32(len(next.Nodes) + 1)
			next.Nodes = append(next.Nodes, &wire.Node{Id: id, Address: fmt.Sprintf("former%d:1", id), State: state})
		}
	})
}

func TestRemovedNodesDoNotCountTowardTheNodeLimit(t *testing.T) {
	h := startHarness(t, 3, Settings{})
	h.appendNodes(placement.MaxNodeCount+1, wire.NodeState_REMOVED)
	response := h.registerNode("new:1").response
	require.Nil(t, response.Error)
	nodes := response.GetAdmin().GetClusterMap().Nodes
	require.Equal(t, "new:1", nodes[placement.MaxNodeCount+4].Address)
	require.NotEmpty(t, nodes[2].Address, "a member")
	require.Empty(t, nodes[3].Address, "the oldest removed node")
	require.NotEmpty(t, nodes[5].Address, "a recently removed node")

	h.appendNodes(placement.MaxNodeCount-4, wire.NodeState_ACTIVE)
	require.Contains(t, h.registerNode("excess:1").response.Error.GetMessage(), "already has 4096 nodes")
}
