package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// After a failed attempt, Init waits for a random time of up to conflictBackoff, which each further failure doubles.
const (
	conflictBackoff     = 200 * time.Millisecond
	maxBackoffDoublings = 4
)

// activationTimeout leaves the limit to the caller's context. An activation writes two tables for each replica of the node.
const activationTimeout = 24 * time.Hour

// Init creates a cluster of shardCount shards on nodeCount uninitialized nodes. It finds them
// through the endpoints, and waits until there are enough, and until all endpoints and all nodes in
// their join lists have answered. Further nodes join afterward, unless nodeCount is 1.
//
// All nodes are prepared before any is activated, so that none mistakes itself for a member with
// a wiped disk. The cluster exists once its first node is activated: the others then activate themselves,
// and a repeated Init that finds one of them still prepared only completes the activation. Concurrent
// calls cancel each other's preparations, and retry until one has created the cluster.
func (c *Client) Init(ctx context.Context, nodeCount, shardCount int) error {
	if nodeCount < 1 || nodeCount > placement.MaxNodeCount {
		return fmt.Errorf("node count %d is not between 1 and %d", nodeCount, placement.MaxNodeCount)
	}
	if shardCount < 1 || shardCount > placement.MaxShardCount {
		return fmt.Errorf("shard count %d is not between 1 and %d", shardCount, placement.MaxShardCount)
	}
	for retryCount := 0; ; retryCount++ {
		found, err := c.discoverNodes(ctx, nodeCount)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(found, isMember); index >= 0 {
			if addresses := listPreparedNodes(found, found[index].ClusterId, nodeCount, shardCount); len(addresses) > 0 && retryCount == 0 {
				return c.activateNodes(ctx, addresses, found[index].ClusterId)
			}
			return fmt.Errorf("%w: node %s belongs to cluster %s", ErrAlreadyInitialized, found[index].Address, found[index].ClusterId)
		}
		// An unanswered preparation may still arrive, so the next attempt has another cluster ID.
		err = c.createCluster(ctx, found, nodeCount, shardCount)
		if isUnanswered := errors.Is(err, ErrUnavailable) && ctx.Err() == nil; !isUnanswered && !errors.Is(err, errConflict) {
			return err
		}
		select {
		case <-time.After(mathrand.N(conflictBackoff << min(retryCount, maxBackoffDoublings))):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

// createCluster makes one attempt on the first nodeCount of found.
func (c *Client) createCluster(ctx context.Context, found []*wire.ProbeResponse, nodeCount, shardCount int) error {
	if nodeCount == 1 && len(found) > 1 {
		return fmt.Errorf("node count is 1, but %d nodes wait to join, and a cluster of one node cannot grow; raise the count or stop the others", len(found))
	}
	nodes := make([]*wire.Node, nodeCount)
	for index := range nodes {
		nodes[index] = &wire.Node{Address: found[index].Address, Zone: found[index].Zone}
	}
	for _, node := range found {
		if err := placement.CheckZone(node.Address, node.Zone, nodes...); err != nil {
			return err
		}
	}
	clusterMap := placement.CreateMap(strings.ToLower(rand.Text()), nodes, shardCount)
	clusterMap.ClusterVersion = chooseInitialVersion(found)
	addresses := listAddresses(clusterMap)
	for _, node := range found[nodeCount:] {
		addresses = append(addresses, node.Address)
	}
	prepare := &wire.AdminRequest_PrepareCluster{PrepareCluster: &wire.PrepareClusterRequest{ClusterMap: clusterMap}}
	for _, part := range [][]string{addresses[:1], addresses[1:]} {
		if err := c.updateNodes(ctx, part, &wire.AdminRequest{Body: prepare}, updateTimeout); err != nil {
			return fmt.Errorf("prepare the nodes: %w", err)
		}
	}
	// The first node alone decides between concurrent calls.
	if err := c.activateNodes(ctx, addresses[:1], clusterMap.ClusterId); err != nil {
		return err
	}
	return c.activateNodes(ctx, addresses[1:nodeCount], clusterMap.ClusterId)
}

func isMember(node *wire.ProbeResponse) bool { return node.Phase >= wire.InitPhase_PHASE_BOOTSTRAPPING }

// listPreparedNodes returns the addresses of the nodes among found that await their activation in the cluster
// clusterID, if it has nodeCount nodes and shardCount shards.
func listPreparedNodes(found []*wire.ProbeResponse, clusterID string, nodeCount, shardCount int) (addresses []string) {
	for _, node := range found {
		if node.Phase == wire.InitPhase_PHASE_PREPARED && node.ClusterId == clusterID && int(node.NodeCount) == nodeCount && int(node.ShardCount) == shardCount {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// activateNodes repeats the activation, which is idempotent, while a node is unavailable and ctx has not ended.
func (c *Client) activateNodes(ctx context.Context, addresses []string, clusterID string) error {
	activate := &wire.AdminRequest_ActivateCluster{ActivateCluster: &wire.ActivateClusterRequest{ClusterId: clusterID}}
	err := pollUntil(ctx, func() (bool, error) {
		err := c.updateNodes(ctx, addresses, &wire.AdminRequest{Body: activate}, activationTimeout)
		return !errors.Is(err, ErrUnavailable), err
	})
	if err != nil {
		return fmt.Errorf("activate cluster %s: %w", clusterID, err)
	}
	return nil
}

// updateNodes sends request to each address and returns the first error.
func (c *Client) updateNodes(ctx context.Context, addresses []string, request *wire.AdminRequest, timeout time.Duration) error {
	return cmp.Or(runConcurrently(len(addresses), func(index int) error {
		_, err := c.callNode(ctx, addresses[index], wrapRequest(request), timeout)
		return err
	})...)
}

func (c *Client) probeNode(ctx context.Context, address string, timeout time.Duration) (*wire.ProbeResponse, error) {
	request := &wire.AdminRequest{Body: &wire.AdminRequest_Probe{Probe: new(wire.ProbeRequest)}}
	response, err := c.callNode(ctx, address, wrapRequest(request), timeout)
	if err == nil && response.GetAdmin().GetProbe() == nil {
		err = fmt.Errorf("node %s: the response to a probe has no body", address)
	}
	return response.GetAdmin().GetProbe(), err
}

// discoverNodes returns the reachable nodes in the order of their discovery, once one is a member of a cluster, or
// there are at least nodeCount and no required node is unreachable.
func (c *Client) discoverNodes(ctx context.Context, nodeCount int) ([]*wire.ProbeResponse, error) {
	var found []*wire.ProbeResponse
	err := pollUntil(ctx, func() (bool, error) {
		var probeError error
		switch found, probeError = c.traversePeers(ctx); {
		case slices.ContainsFunc(found, isMember), len(found) >= nodeCount && probeError == nil:
			return true, nil
		case len(found) >= nodeCount:
			return false, fmt.Errorf("a node that does not answer may belong to a cluster; start it, or remove it from --endpoints and --join: %w", probeError)
		case probeError != nil:
			return false, fmt.Errorf("found %d of %d nodes: %w", len(found), nodeCount, probeError)
		}
		return false, fmt.Errorf("found %d of %d nodes; start the others with --join %s", len(found), nodeCount, strings.Join(c.endpoints, ","))
	})
	return found, err
}

// traversePeers probes the endpoints and, transitively, their peers. It returns each node that answered once, however
// many addresses reach it, and the first error of a required address: an endpoint, or one in a node's join list.
func (c *Client) traversePeers(ctx context.Context) (found []*wire.ProbeResponse, firstError error) {
	isQueued, isFound, errorsByAddress := make(map[string]bool), make(map[string]bool), make(map[string]error)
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
			nodes[index], err = c.probeNode(ctx, addresses[index], queryTimeout)
			return err
		})
		for index, node := range nodes {
			if errorsByAddress[addresses[index]] = errs[index]; node != nil && !isFound[node.Address] {
				isFound[node.Address], found = true, append(found, node)
				enqueue(slices.Concat(node.JoinAddresses, node.PeerAddresses))
			}
		}
	}
	required := slices.Clone(c.endpoints)
	for _, node := range found {
		required = append(required, node.JoinAddresses...)
	}
	for _, address := range required {
		firstError = cmp.Or(firstError, errorsByAddress[address])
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
