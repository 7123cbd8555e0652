package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// Lost nodes that return with a majority of the metadata group could serve their old state, and acknowledge writes that the
// cluster never gets. They report only to their own leader, so they must ask the other nodes for a map.

const (
	// generationCheckTimeout is the longest that a silent peer delays a restarted node's campaign for the metadata group.
	generationCheckTimeout = time.Second
	// maxGenerationCheckCount bounds the maps that a restart transfers.
	maxGenerationCheckCount = 16
)

// ErrRetired reports a data directory without which the cluster has been recovered.
var ErrRetired = errors.New("this data directory is retired")

// checkGeneration asks the peers of a restarted member of the metadata group for their maps, the other members first.
func (n *Node) checkGeneration() {
	clusterMap, ownID := n.ClusterMap(), n.identity.record.NodeId
	nodeIDs := slices.Clone(clusterMap.Groups[keyspace.MetadataGroup].NodeIds)
	if !slices.Contains(nodeIDs, ownID) {
		n.pendingGenerationChecks.Store(0)
		return
	}
	for _, node := range clusterMap.Nodes {
		if len(nodeIDs) <= maxGenerationCheckCount && node.State != wire.NodeState_REMOVED && !slices.Contains(nodeIDs, node.Id) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID uint32) bool { return nodeID == ownID })
	n.pendingGenerationChecks.Store(int32(len(nodeIDs)))
	for _, nodeID := range nodeIDs {
		n.fetchClusterMap(placement.FindNode(clusterMap, nodeID).Address, generationCheckTimeout, func() { n.pendingGenerationChecks.Add(-1) })
	}
}

// isCampaignDeferred holds back only the metadata group, because no shard serves without its oracle.
func (n *Node) isCampaignDeferred(group keyspace.GroupID) bool {
	return group == keyspace.MetadataGroup && n.pendingGenerationChecks.Load() > 0
}

// fetchClusterMap passes the map of the node at address to updateClusterMap. It calls done after a failure too.
func (n *Node) fetchClusterMap(address string, timeout time.Duration, done func()) {
	n.router.CallNode(address, router.NewMapRequest(), timeout, func(response *wire.Response) {
		n.updateClusterMap(response.GetClusterMap())
		done()
	})
}

// probeSilentNode is for a node that sends this metadata leader no report. It may be wiped, or in a later generation.
// It may be called from any goroutine.
func (n *Node) probeSilentNode(address string) {
	n.announceTo(address)
	n.loop.Post(func() { n.fetchClusterMap(address, joinTimeout, func() {}) })
}

// retireIfExcluded takes a map of another generation. A node that has promised it waits for the run, or for the next.
// One without data, which was joining during the recovery, has nothing to retire. One that was leaving must keep its
// identity, or its next start would join the cluster again.
func (n *Node) retireIfExcluded(clusterMap *wire.ClusterMap) {
	host, record := n.host.Load(), n.identity.record
	if n.participant.isStarting || clusterMap.Generation <= record.ClusterMap.Generation || generation.IsAwaitedBy(clusterMap, record.Promises) {
		return
	}
	n.participant.isStarting = true
	host.Freeze()
	n.inspect(host, func(inspection *wire.NodeInspection) {
		switch {
		case len(inspection.Logs) > 0:
			n.retireDirectory()
		case placement.FindAddress(clusterMap, n.config.Address).GetId() == record.NodeId:
			n.startGeneration(host, clusterMap, nil, func() {})
		case placement.FindNode(record.ClusterMap, record.NodeId).GetState() != wire.NodeState_ACTIVE:
			n.retireDirectory()
		default:
			n.eraseIdentity()
		}
	})
}

// retireDirectory stores a promise that no run withdraws, so that every later process starts frozen, even if it reaches no
// survivor. Only a recovery of this directory supersedes that promise.
func (n *Node) retireDirectory() {
	promises, clusterMap := n.identity.record.Promises, n.identity.record.ClusterMap
	if !slices.ContainsFunc(promises, generation.IsRetirement) {
		promises = slices.Concat([]*wire.GenerationPromise{{Generation: clusterMap.Generation}}, promises)
	}
	n.savePromises(promises, clusterMap, func() {
		n.config.OnFailure(fmt.Errorf("%w: `primakv recover` has continued cluster %s without it; it keeps its data, which may include writes that the cluster has lost; "+
			"to add the node again, start it on an empty directory with --join", ErrRetired, clusterMap.ClusterId))
	})
}
