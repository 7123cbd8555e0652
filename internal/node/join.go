package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
)

const (
	// The delay between polls grows by pollDelayStep up to maxPollDelay.
	pollDelayStep = 20 * time.Millisecond
	maxPollDelay  = 500 * time.Millisecond
	joinTimeout   = 5 * time.Second
)

// joiner is the state of a node that is not initialized.
type joiner struct {
	contacts    []string // The nodes that probed this one, the most recent last.
	pollCount   int
	isJoining   bool       // A request for the map or for a node ID is pending.
	activations []rpc.Call // Wait for the initialization.
}

func (n *Node) canJoin() bool { return n.identity.record.Phase <= wire.InitPhase_PHASE_PREPARED }

// handleProbe describes the node, and remembers the sender as a peer.
func (n *Node) handleProbe(call rpc.Call, senderAddress string) {
	record := n.identity.record
	response := &wire.ProbeResponse{Address: n.config.Address, Zone: n.config.Zone, Phase: record.Phase, ClusterId: record.ClusterMap.GetClusterId()}
	if n.host.Load() == nil {
		response.Phase = min(record.Phase, wire.InitPhase_PHASE_BOOTSTRAPPING)
		if senderAddress == "" {
			response.PeerAddresses = slices.Concat(n.config.Join, n.joiner.contacts)
		} else {
			n.joiner.addContact(senderAddress)
		}
	}
	call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Probe{Probe: response}})
	// Only a member announces itself.
	switch {
	case call.Request.Id != 0 || senderAddress == "":
	case n.canJoin():
		n.probePeer(senderAddress)
	case n.host.Load() != nil && placement.FindAddress(n.ClusterMap(), senderAddress) == nil:
		// A node on a stale copy may know no current member.
		n.router.CallNode(senderAddress, newMapRequest(), joinTimeout, func(response *wire.Response) { n.updateClusterMap(response.GetClusterMap()) })
	}
}

func newMapRequest() *wire.Request {
	return &wire.Request{Body: &wire.Request_GetClusterMap{GetClusterMap: new(wire.GetClusterMapRequest)}}
}

func (j *joiner) addContact(address string) {
	if !slices.Contains(j.contacts, address) {
		j.contacts = append(j.contacts[max(0, len(j.contacts)-placement.MaxNodeCount):], address)
	}
}

func (n *Node) newProbe() *wire.Request {
	return newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Probe{Probe: &wire.ProbeRequest{SenderAddress: n.config.Address}}})
}

// announceTo makes the node at address probe this one if it has lost its disk. It may have no other
// peer, since the first node of a cluster needs no Join. It may be called from any goroutine.
func (n *Node) announceTo(address string) { n.config.Sender.SendRequest(address, n.newProbe()) }

// pollPeers probes two peers at a time until the node belongs to a cluster, which keeps the probes
// linear in the node count even if every node joins all others.
func (n *Node) pollPeers() {
	if !n.canJoin() {
		return
	}
	peers := slices.Concat(n.config.Join, n.joiner.contacts)
	if nodes := n.identity.record.ClusterMap.GetNodes(); len(nodes) > 0 {
		peers = append(peers, nodes[0].Address) // init activates it first.
	}
	if peers = n.listOtherPeers(peers); len(peers) > 0 {
		// The first peer is always probed, so that init finds through it all nodes that join it.
		n.probePeer(peers[0])
	}
	if len(peers) > 1 {
		n.probePeer(peers[1+n.joiner.pollCount%(len(peers)-1)])
	}
	n.joiner.pollCount++
	n.loop.After(min(time.Duration(n.joiner.pollCount)*pollDelayStep, maxPollDelay), n.pollPeers)
}

func (n *Node) listOtherPeers(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == n.config.Address })
}

func (n *Node) probePeer(address string) {
	n.router.CallNode(address, n.newProbe(), joinTimeout, func(response *wire.Response) {
		switch peer, record := response.GetAdmin().GetProbe(), n.identity.record; {
		case !n.canJoin() || peer.GetPhase() <= wire.InitPhase_PHASE_PREPARED:
		case peer.ClusterId == record.ClusterMap.GetClusterId():
			n.activate()
		case peer.Phase == wire.InitPhase_PHASE_INITIALIZED && !n.joiner.isJoining:
			n.joinThrough(address)
		}
	})
}

// joinThrough joins the cluster of the initialized node at address. If that node's map has this
// node's address, the disk was wiped: the node takes its ID again, which needs no quorum, and its
// replicas are rebuilt by their leaders. Otherwise it registers as a new node.
func (n *Node) joinThrough(address string) {
	n.joiner.isJoining = true
	n.router.CallNode(address, newMapRequest(), joinTimeout, func(response *wire.Response) {
		clusterMap := response.GetClusterMap()
		if placement.CheckMap(clusterMap) != nil || placement.FindAddress(clusterMap, n.config.Address) != nil {
			n.finishJoin(address, clusterMap, response.Error)
			return
		}
		n.router.SetClusterMap(clusterMap)
		register := &wire.AdminRequest_RegisterNode{RegisterNode: &wire.RegisterNodeRequest{Address: n.config.Address, Zone: n.config.Zone}}
		n.router.Call(newAdminRequest(&wire.AdminRequest{Body: register}), joinTimeout, func(response *wire.Response) {
			n.finishJoin(address, response.GetAdmin().GetClusterMap(), response.Error)
		})
	})
}

// finishJoin initializes the node if clusterMap has its address. Otherwise a later poll retries.
func (n *Node) finishJoin(address string, clusterMap *wire.ClusterMap, failure *wire.Error) {
	n.joiner.isJoining = false
	switch {
	case !n.canJoin():
	case failure.GetCode() == wire.ErrorCode_INVALID_REQUEST:
		n.config.OnFailure(fmt.Errorf("join the cluster of %s: %s", address, failure.Message))
	case placement.CheckMap(clusterMap) != nil || placement.FindAddress(clusterMap, n.config.Address) == nil:
		n.config.Logger.Warn("cannot join the cluster yet", "peer", address, "error", failure.GetMessage())
	case clusterMap.ClusterId == n.identity.record.ClusterMap.GetClusterId():
		n.activate()
	default:
		n.initialize(placement.FindAddress(clusterMap, n.config.Address).Id, clusterMap)
	}
}
