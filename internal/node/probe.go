package node

import (
	"time"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// forwardedProbeTimeout ends before the joinTimeout of the node that has asked for the probe.
const forwardedProbeTimeout = joinTimeout - time.Second

// getProcessID returns the random number, other than 0, that tells this process from others with its address.
func (n *Node) getProcessID() uint64 {
	if n.identity.processID == 0 {
		n.identity.processID = n.loop.Rand().Uint64() | 1
	}
	return n.identity.processID
}

// newProbe returns a probe. With a senderAddress, it is the poll of an empty node or the announcement of a member.
func newProbe(senderAddress string) *wire.Request {
	return newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Probe{Probe: &wire.ProbeRequest{SenderAddress: senderAddress}}})
}

// announceTo makes the node at address probe this one if it has lost its disk. It may have no other
// peer, since the first node of a cluster needs no Join. It may be called from any goroutine.
func (n *Node) announceTo(address string) {
	n.config.Sender.SendRequest(address, newProbe(n.config.Address))
}

// handleProbe describes the node, and remembers an empty sender as a peer.
func (n *Node) handleProbe(call rpc.Call, probe *wire.ProbeRequest) {
	if target := probe.GetTargetAddress(); target != "" {
		n.router.CallNode(target, newProbe(""), forwardedProbeTimeout, func(response *wire.Response) {
			call.Reply(&wire.Response{Error: response.Error, Body: response.Body})
		})
		return
	}
	response, senderAddress := n.describeNode(), probe.GetSenderAddress()
	switch {
	case n.host.Load() != nil:
	case senderAddress == "":
		response.JoinAddresses, response.PeerAddresses = n.listJoinPeers(), n.joiner.contacts
	case call.Request.Id != 0:
		n.joiner.addContact(senderAddress)
	}
	call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Probe{Probe: response}})
	// Only a member announces itself.
	switch {
	case call.Request.Id != 0 || senderAddress == "":
	case n.canJoin():
		n.probePeer(senderAddress)
	case n.host.Load() != nil && placement.FindAddress(n.ClusterMap(), senderAddress) == nil:
		// A node on a stale copy may know no current member.
		n.fetchClusterMap(senderAddress, joinTimeout, func() {})
	}
}

func (n *Node) describeNode() *wire.ProbeResponse {
	record := n.identity.record
	response := &wire.ProbeResponse{Address: n.config.Address, Zone: n.config.Zone, ProcessId: n.getProcessID(), Version: n.describeVersion()}
	switch {
	case n.host.Load() != nil:
		response.Phase, response.ClusterId = wire.InitPhase_PHASE_INITIALIZED, n.ClusterID()
	case n.getCommittedClusterID() != "":
		response.Phase, response.ClusterId = wire.InitPhase_PHASE_BOOTSTRAPPING, n.getCommittedClusterID()
	case record.Phase == wire.InitPhase_PHASE_PREPARED:
		response.Phase, response.ClusterId = record.Phase, record.ClusterMap.ClusterId
		response.NodeCount, response.ShardCount = uint32(len(record.ClusterMap.Nodes)), uint32(len(record.ClusterMap.Groups)-1)
	}
	return response
}

// getCommittedClusterID returns the cluster that the node belongs to or has begun to join, or "".
func (n *Node) getCommittedClusterID() string {
	if n.identity.record.Phase <= wire.InitPhase_PHASE_PREPARED {
		return n.ClusterID()
	}
	return n.identity.record.ClusterMap.ClusterId
}
