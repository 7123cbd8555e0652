package node

import "github.com/primakv/primakv/internal/placement"

// silenceDetector is a Config.Sender that keeps connections, such as transport.Pool.
type silenceDetector interface {
	IsConnectionSilent(address string) bool
}

// isConnectionSilent is that of health.Dependencies.
func (n *Node) isConnectionSilent(nodeID uint32) bool {
	detector, ok := n.config.Sender.(silenceDetector)
	return ok && detector.IsConnectionSilent(placement.FindNode(n.ClusterMap(), nodeID).GetAddress())
}
