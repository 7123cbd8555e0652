package node

import (
	"errors"
	"fmt"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/placement"
)

const identityFormatVersion = 1

var identityKey = []byte("identity")

// ErrWrongDirectory reports storage that belongs to another node or another cluster.
var ErrWrongDirectory = errors.New("wrong data directory")

// identity is the node's record in engine.NodeSpace, and the state of its one writer.
type identity struct {
	record    *wire.NodeIdentity // Immutable. May not be durable yet.
	isWriting bool
	waiters   []func() // For a write that has not started.
}

// loadIdentity returns the stored record, or one in PHASE_EMPTY if there is none.
func loadIdentity(storage engine.Engine, address string) (*wire.NodeIdentity, error) {
	record := new(wire.NodeIdentity)
	data, found := storage.Space(engine.NodeSpace).Get(identityKey, nil)
	if !found {
		return record, nil
	}
	if err := record.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode the node's identity: %w", err)
	}
	if record.FormatVersion != identityFormatVersion {
		return nil, fmt.Errorf("the node's identity has format version %d, but this build supports %d", record.FormatVersion, identityFormatVersion)
	}
	if owner := placement.FindNode(record.ClusterMap, record.NodeId); owner.GetAddress() != address {
		return nil, fmt.Errorf("%w: it belongs to node %d of cluster %s at %s, but this node advertises %s",
			ErrWrongDirectory, record.NodeId, record.ClusterMap.GetClusterId(), owner.GetAddress(), address)
	}
	return record, nil
}

// checkJoinPeers connects to the first of peers, which refuses if it belongs to another cluster.
func (n *Node) checkJoinPeers(peers []string) {
	if n.uncheckedPeers = peers; len(peers) > 0 {
		n.config.Sender.SendRequest(peers[0], &wire.Request{Body: &wire.Request_Ping{Ping: new(wire.PingRequest)}})
	}
}

// handleForeignPeer fails the node if all of Join belongs to another cluster. One such peer among
// others proves nothing, since it may be the one with the wrong data directory.
func (n *Node) handleForeignPeer(address string, cause error) {
	if len(n.uncheckedPeers) == 0 || n.uncheckedPeers[0] != address {
		return
	}
	if n.checkJoinPeers(n.uncheckedPeers[1:]); len(n.uncheckedPeers) == 0 {
		n.config.OnFailure(fmt.Errorf("%w: it belongs to cluster %s, but the nodes to join belong to another cluster: %s: %w",
			ErrWrongDirectory, n.ClusterID(), address, cause))
	}
}

// saveIdentity replaces the record, and calls done, unless it is nil, once this record or a later
// one is durable.
func (n *Node) saveIdentity(phase wire.InitPhase, nodeID uint32, clusterMap *wire.ClusterMap, done func()) {
	n.identity.record = &wire.NodeIdentity{FormatVersion: identityFormatVersion, Phase: phase, NodeId: nodeID, ClusterMap: clusterMap}
	if done != nil {
		n.identity.waiters = append(n.identity.waiters, done)
	}
	if !n.identity.isWriting {
		n.writeIdentity()
	}
}

func (n *Node) writeIdentity() {
	record, waiters := n.identity.record, n.identity.waiters
	n.identity.isWriting, n.identity.waiters = true, nil
	n.loop.Go(func() {
		data, err := record.MarshalVT()
		if err != nil {
			panic(fmt.Errorf("encode the node's identity: %w", err))
		}
		if record.ClusterMap.GetReplicationFactor() == 1 && n.config.MarkOnlyCopy != nil {
			n.config.MarkOnlyCopy()
		}
		batch := n.config.Engine.Space(engine.NodeSpace).NewBatch()
		batch.Set(identityKey, data)
		batch.Commit()
		n.config.Engine.Flush()
	}, func() {
		if n.identity.isWriting = false; n.identity.record != record {
			n.writeIdentity()
		}
		for _, done := range waiters {
			done()
		}
	})
}
