package node

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
)

// maxInitCalls bounds the requests of init that wait for the disk.
const maxInitCalls = 64

// handlePrepare durably enters the node into the first map of a cluster that does not exist yet.
func (n *Node) handlePrepare(call rpc.Call, clusterMap *wire.ClusterMap) {
	if err := placement.CheckMap(clusterMap); err != nil {
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "%v", err))
		return
	}
	switch record, self := n.identity.record, placement.FindAddress(clusterMap, n.config.Address); {
	case record.Phase > wire.InitPhase_PHASE_PREPARED:
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "the node already belongs to cluster %s", record.ClusterMap.ClusterId))
	case self == nil:
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "the cluster map has no node with address %s", n.config.Address))
	case len(n.identity.waiters) >= maxInitCalls:
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "%d preparations are pending", maxInitCalls))
	default:
		n.saveIdentity(wire.InitPhase_PHASE_PREPARED, self.Id, clusterMap, func() { call.Reply(new(wire.Response)) })
	}
}

// handleActivate answers once the node is initialized in the cluster that it was prepared for.
func (n *Node) handleActivate(call rpc.Call, clusterID string) {
	switch record := n.identity.record; {
	case record.Phase == wire.InitPhase_PHASE_EMPTY || record.ClusterMap.ClusterId != clusterID:
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "the node is not prepared for cluster %s; is another init running?", clusterID))
	case n.host.Load() != nil:
		call.Reply(new(wire.Response))
	case len(n.joiner.activations) >= maxInitCalls:
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "%d activations are pending", maxInitCalls))
	default:
		n.joiner.activations = append(n.joiner.activations, call)
		if record.Phase == wire.InitPhase_PHASE_PREPARED {
			n.activate()
		}
	}
}

// activate commits a prepared node to its cluster before any replica is stored, so that a later
// init cannot prepare a node that has replicas.
func (n *Node) activate() {
	record := n.identity.record
	n.saveIdentity(wire.InitPhase_PHASE_BOOTSTRAPPING, record.NodeId, record.ClusterMap, n.bootstrap)
}

// bootstrap creates the node's first voters. After a crash it runs again, which is safe because
// they are opened only once PHASE_INITIALIZED is durable.
func (n *Node) bootstrap() {
	record := n.identity.record
	n.loop.Go(func() { multiraft.Bootstrap(n.config.Engine, record.NodeId, record.ClusterMap) },
		func() { n.initialize(record.NodeId, record.ClusterMap) })
}

// initialize makes the node a member with nodeID and opens whatever replicas it has.
func (n *Node) initialize(nodeID uint32, clusterMap *wire.ClusterMap) {
	n.saveIdentity(wire.InitPhase_PHASE_INITIALIZED, nodeID, clusterMap, func() {
		record := n.identity.record
		n.publishClusterMap(clusterMap)
		var err error
		n.loop.Go(func() { err = n.openHost(record) }, func() {
			if err != nil {
				n.config.OnFailure(err)
				return
			}
			n.config.Logger.Info("node initialized", "cluster_id", clusterMap.ClusterId, "node_id", nodeID)
			for _, call := range n.joiner.activations {
				call.Reply(new(wire.Response))
			}
			n.joiner = joiner{}
			n.reportSoon()
		})
	})
}
