package node

import "github.com/primakv/primakv/internal/multiraft"

// GetLoopLoads returns one element for each of Config.Loops, or nil until the node is initialized.
func (n *Node) GetLoopLoads() []multiraft.LoopLoad {
	if host := n.host.Load(); host != nil {
		return host.GetLoopLoads()
	}
	return nil
}

// GetLeadershipStats returns the zero value until the node is initialized.
func (n *Node) GetLeadershipStats() multiraft.LeadershipStats {
	if host := n.host.Load(); host != nil {
		return host.GetLeadershipStats()
	}
	return multiraft.LeadershipStats{}
}
