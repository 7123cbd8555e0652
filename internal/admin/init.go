package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/placement"
)

// Init creates a cluster of shardCount shards on nodeCount uninitialized nodes. It finds them
// through the endpoints, and waits until there are enough. Further nodes join afterward, unless
// nodeCount is 1.
//
// All nodes are prepared before any is activated, so that none mistakes itself for a member with
// a wiped disk. The cluster exists once one node is activated: the others then activate themselves,
// and a repeated Init that finds one of them still prepared only completes the activation.
func (c *Client) Init(ctx context.Context, nodeCount, shardCount int) error {
	if nodeCount < 1 || nodeCount > placement.MaxNodeCount {
		return fmt.Errorf("node count %d is not between 1 and %d", nodeCount, placement.MaxNodeCount)
	}
	if shardCount < 1 || shardCount > placement.MaxShardCount {
		return fmt.Errorf("shard count %d is not between 1 and %d", shardCount, placement.MaxShardCount)
	}
	found, err := c.discoverNodes(ctx, nodeCount)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(found, isMember); index >= 0 {
		return c.resumeActivation(ctx, found[index], found)
	}
	if nodeCount == 1 && len(found) > 1 {
		return fmt.Errorf("node count is 1, but %d nodes wait to join, and a cluster of one node cannot grow; raise the count or stop the others", len(found))
	}
	nodes := make([]*wire.Node, nodeCount)
	for index := range nodes {
		nodes[index] = &wire.Node{Address: found[index].Address, Zone: found[index].Zone}
	}
	clusterMap := placement.CreateMap(strings.ToLower(rand.Text()), nodes, shardCount)
	addresses := listAddresses(clusterMap)
	prepare := &wire.AdminRequest_PrepareCluster{PrepareCluster: &wire.PrepareClusterRequest{ClusterMap: clusterMap}}
	if err := c.updateNodes(ctx, addresses, &wire.AdminRequest{Body: prepare}); err != nil {
		return fmt.Errorf("prepare the nodes: %w", err)
	}
	// The first node alone decides between concurrent calls.
	if err := c.activateNodes(ctx, addresses[:1], clusterMap.ClusterId); err != nil {
		return err
	}
	return c.activateNodes(ctx, addresses[1:], clusterMap.ClusterId)
}

func isMember(node *wire.ProbeResponse) bool { return node.Phase >= wire.InitPhase_PHASE_BOOTSTRAPPING }

// resumeActivation activates the nodes among found that were prepared for the cluster of member.
func (c *Client) resumeActivation(ctx context.Context, member *wire.ProbeResponse, found []*wire.ProbeResponse) error {
	var addresses []string
	for _, node := range found {
		if node.ClusterId == member.ClusterId && node.Phase != wire.InitPhase_PHASE_INITIALIZED {
			addresses = append(addresses, node.Address)
		}
	}
	if len(addresses) == 0 {
		return fmt.Errorf("%w: node %s belongs to cluster %s", ErrAlreadyInitialized, member.Address, member.ClusterId)
	}
	return c.activateNodes(ctx, addresses, member.ClusterId)
}

func (c *Client) activateNodes(ctx context.Context, addresses []string, clusterID string) error {
	activate := &wire.AdminRequest_ActivateCluster{ActivateCluster: &wire.ActivateClusterRequest{ClusterId: clusterID}}
	if err := c.updateNodes(ctx, addresses, &wire.AdminRequest{Body: activate}); err != nil {
		return fmt.Errorf("activate cluster %s: %w", clusterID, err)
	}
	return nil
}

// updateNodes sends request to each address and returns the first error.
func (c *Client) updateNodes(ctx context.Context, addresses []string, request *wire.AdminRequest) error {
	return cmp.Or(runConcurrently(len(addresses), func(index int) error {
		_, err := c.callNode(ctx, addresses[index], wrapRequest(request), updateTimeout)
		return err
	})...)
}

func (c *Client) probeNode(ctx context.Context, address string) (*wire.ProbeResponse, error) {
	request := &wire.AdminRequest{Body: &wire.AdminRequest_Probe{Probe: new(wire.ProbeRequest)}}
	response, err := c.callNode(ctx, address, wrapRequest(request), queryTimeout)
	if err == nil && response.GetAdmin().GetProbe() == nil {
		err = fmt.Errorf("node %s: the response to a probe has no body", address)
	}
	return response.GetAdmin().GetProbe(), err
}

// discoverNodes returns the reachable nodes in the order of their discovery, once there are at
// least nodeCount or one is a member of a cluster.
func (c *Client) discoverNodes(ctx context.Context, nodeCount int) ([]*wire.ProbeResponse, error) {
	var found []*wire.ProbeResponse
	err := pollUntil(ctx, func() (bool, error) {
		var probeError error
		if found, probeError = c.traversePeers(ctx); len(found) >= nodeCount || slices.ContainsFunc(found, isMember) {
			return true, nil
		}
		if probeError != nil {
			return false, fmt.Errorf("found %d of %d nodes: %w", len(found), nodeCount, probeError)
		}
		return false, fmt.Errorf("found %d of %d nodes; start the others with --join %s", len(found), nodeCount, strings.Join(c.endpoints, ","))
	})
	return found, err
}

// traversePeers probes the endpoints and, transitively, their peers. It returns each node that
// answered once, however many addresses reach it, and the first error.
func (c *Client) traversePeers(ctx context.Context) (found []*wire.ProbeResponse, firstError error) {
	isQueued, isFound := make(map[string]bool), make(map[string]bool)
	var queue []string
	enqueue := func(addresses []string) {
		for _, address := range addresses {
			if !isQueued[address] {
				isQueued[address], queue = true, append(queue, address)
			}
		}
	}
	for enqueue(c.endpoints); len(queue) > 0; {
		addresses, nodes := queue, make([]*wire.ProbeResponse, len(queue))
		queue = nil
		errs := runConcurrently(len(addresses), func(index int) (err error) {
			nodes[index], err = c.probeNode(ctx, addresses[index])
			return err
		})
		firstError = cmp.Or(firstError, cmp.Or(errs...))
		for _, node := range nodes {
			if node != nil && !isFound[node.Address] {
				isFound[node.Address], found = true, append(found, node)
				enqueue(node.PeerAddresses)
			}
		}
	}
	return found, firstError
}

// listAddresses returns the addresses of the nodes that are not removed.
func listAddresses(clusterMap *wire.ClusterMap) (addresses []string) {
	for _, node := range clusterMap.Nodes {
		if node.State != wire.NodeState_REMOVED {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}
