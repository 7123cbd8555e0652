package node

import (
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// mapCollectionTimeout is how long a recovery waits for the cluster map of another node.
const mapCollectionTimeout = time.Second

func (n *Node) handleRecover(call rpc.Call, host *multiraft.Host, report *wire.NodeReport) {
	request := call.Request.GetAdmin().GetRecover()
	if request.GetUnixTimeMs() > recovery.MaxUnixTimeMs {
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "the sender's clock shows %d ms since 1970, expected at most %d", request.UnixTimeMs, recovery.MaxUnixTimeMs))
		return
	}
	response := new(wire.RecoverResponse)
	for _, replica := range report.Replicas {
		// A replica whose peers have lost their disks is trusted, but finds no leader. ForceTrust skips an empty one.
		if replica.Status.LastIndex > 0 && (replica.Status.Recovering || replica.Status.LeaderNodeId == 0) {
			response.Replicas = append(response.Replicas, replica.Status)
			response.Warnings = append(response.Warnings, describePossibleLoss(replica.Status))
		}
	}
	reply := func() { call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Recover{Recover: response}}) }
	if request.GetDryRun() {
		reply()
		return
	}
	n.config.Logger.Warn("an operator declared this node's disk current", "replica_count", len(response.Replicas))
	n.collectClusterMaps(func() {
		host.ForceTrust(recovery.ConvertTimeToEpoch(request.GetUnixTimeMs()), func() {
			n.loop.Post(func() {
				reply()
				n.reportSoon()
			})
		})
	})
}

func describePossibleLoss(status *wire.ReplicaStatus) string {
	name, loss := fmt.Sprintf("shard %d", status.Group), "acknowledged commits"
	if status.Group == keyspace.MetadataGroup {
		name, loss = "the metadata group", "membership changes"
	}
	return fmt.Sprintf("%s: the log ends at index %d in term %d; if this disk is a stale copy or the other disks are lost, the %s after that index are lost",
		name, status.LastIndex, status.LastTerm, loss)
}

// collectClusterMaps installs the newest map of all nodes that answer, and then calls done. A forced election
// consults the nodes that this map names, and a forced metadata leader continues from it.
func (n *Node) collectClusterMaps(done func()) {
	isAsked := map[string]bool{n.config.Address: true}
	pendingCount := 0
	var askNodes func()
	askNodes = func() {
		for _, node := range n.ClusterMap().Nodes {
			if node.State == wire.NodeState_REMOVED || isAsked[node.Address] {
				continue
			}
			isAsked[node.Address] = true
			pendingCount++
			n.router.CallNode(node.Address, router.NewMapRequest(), mapCollectionTimeout, func(response *wire.Response) {
				pendingCount--
				n.updateClusterMap(response.GetClusterMap())
				askNodes()
			})
		}
		if pendingCount == 0 {
			done()
		}
	}
	askNodes()
}
