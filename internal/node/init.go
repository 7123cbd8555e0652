package node

import (
	"cmp"

	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// maxInitCalls bounds the requests of init that wait for the disk.
const maxInitCalls = 64

// handlePrepare durably enters the node into the first map of a cluster that does not exist yet. A node that
// clusterMap omits records it too, so that no concurrent init creates a second cluster on the remaining nodes.
func (n *Node) handlePrepare(call rpc.Call, clusterMap *wire.ClusterMap) {
	if err := cmp.Or(placement.CheckMap(clusterMap), n.checkClusterVersion(clusterMap)); err != nil {
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "%v", err))
		return
	}
	n.releasePreparation(clusterMap.ClusterId, func(failure *wire.Error) {
		if failure == nil {
			n.joiner.preparedAt = n.loop.Now()
		}
		switch self := placement.FindAddress(clusterMap, n.config.Address); {
		case failure != nil:
			call.Fail(failure)
		case n.getCommittedClusterID() != "":
			call.Fail(describeMembership(n.getCommittedClusterID()))
		case self == nil:
			n.replyAfterSave(call, wire.InitPhase_PHASE_EMPTY, 0, clusterMap)
		default:
			n.replyAfterSave(call, wire.InitPhase_PHASE_PREPARED, self.Id, clusterMap)
		}
	})
}

func describeMembership(clusterID string) *wire.Error {
	return rpc.Errorf(wire.ErrorCode_CONFLICT, "the node already belongs to cluster %s", clusterID)
}

// replyAfterSave replaces the identity, and answers call once it is durable.
func (n *Node) replyAfterSave(call rpc.Call, phase wire.InitPhase, nodeID uint32, clusterMap *wire.ClusterMap) {
	if len(n.identity.waiters) >= maxInitCalls {
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "%d preparations are pending", maxInitCalls))
		return
	}
	n.saveIdentity(phase, nodeID, clusterMap, func() { call.Reply(new(wire.Response)) })
}

// releasePreparation passes nil to done if the node may now replace its identity with one of clusterID: it belongs to
// no cluster, and any other cluster that it is prepared for can never be activated, or is abandoned. The first node of that
// cluster decides if it answers, because init activates it first.
func (n *Node) releasePreparation(clusterID string, done func(*wire.Error)) {
	prepared := n.identity.record.ClusterMap
	switch {
	case !n.canJoin():
		done(describeMembership(n.getCommittedClusterID()))
	case prepared == nil || prepared.ClusterId == clusterID || prepared.Nodes[0].Address == n.config.Address:
		done(nil)
	default:
		n.cancelPreparation(prepared, func(failure *wire.Error) {
			switch {
			case failure != nil:
				done(rpc.Errorf(wire.ErrorCode_CONFLICT, "the node is prepared for cluster %s, which node %s may have activated: %s; start that cluster's nodes, or empty this one's data directory",
					prepared.ClusterId, prepared.Nodes[0].Address, failure.Message))
			case n.canJoin() && n.identity.record.ClusterMap.GetClusterId() == prepared.ClusterId:
				done(nil)
			default:
				n.releasePreparation(clusterID, done)
			}
		})
	}
}

// cancelPreparation passes nil to done if the first node of prepared has cancelled it, or is lost before the cluster has served.
func (n *Node) cancelPreparation(prepared *wire.ClusterMap, done func(*wire.Error)) {
	cancel := &wire.AdminRequest_CancelPreparation{CancelPreparation: &wire.CancelPreparationRequest{ClusterId: prepared.ClusterId}}
	n.router.CallNode(prepared.Nodes[0].Address, newAdminRequest(&wire.AdminRequest{Body: cancel}), joinTimeout, func(response *wire.Response) {
		failure := response.Error
		if failure.GetCode() != wire.ErrorCode_UNAVAILABLE {
			done(failure)
			return
		}
		n.checkInitAbandoned(prepared, func(isAbandoned bool) {
			if isAbandoned {
				failure = nil
			}
			done(failure)
		})
	})
}

// handleCancelPreparation answers once the node can never be activated in clusterID.
func (n *Node) handleCancelPreparation(call rpc.Call, clusterID string) {
	switch record := n.identity.record; {
	case n.getCommittedClusterID() == clusterID:
		call.Fail(describeMembership(clusterID))
	case n.isPreparedFor(clusterID):
		n.replyAfterSave(call, wire.InitPhase_PHASE_EMPTY, 0, nil)
	default:
		n.replyAfterSave(call, record.Phase, record.NodeId, record.ClusterMap) // It may have just replaced the preparation.
	}
}

// handleActivate answers once the node is initialized in the cluster that it was prepared for.
func (n *Node) handleActivate(call rpc.Call, clusterID string) {
	switch record := n.identity.record; {
	case record.Phase == wire.InitPhase_PHASE_EMPTY || record.ClusterMap.ClusterId != clusterID:
		call.Fail(rpc.Errorf(wire.ErrorCode_CONFLICT, "the node is not prepared for cluster %s; is another init running?", clusterID))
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
	if err := n.checkClusterVersion(clusterMap); err != nil {
		n.config.OnFailure(err)
		return
	}
	commitsTimeout := reportedCommitsTimeout
	if n.identity.record.Phase == wire.InitPhase_PHASE_BOOTSTRAPPING {
		commitsTimeout = 0 // The first replicas have acknowledged nothing.
	}
	n.saveIdentity(wire.InitPhase_PHASE_INITIALIZED, nodeID, clusterMap, func() {
		record := n.identity.record
		n.publishClusterMap(clusterMap)
		var err error
		n.loop.Go(func() { err = n.openHost(record, commitsTimeout) }, func() {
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
