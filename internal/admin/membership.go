package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/wire"
)

var errUnknownNode = errors.New("no node with address or ID")

// DrainNode moves all replicas off node, which is an advertised address or a node ID, and waits
// until it has none. The moves continue if ctx ends first.
func (c *Client) DrainNode(ctx context.Context, node string) error {
	_, err := c.drainNode(ctx, node)
	return err
}

// RemoveNode drains node, which may be down, and then retires its node ID. It succeeds if node has been removed before.
func (c *Client) RemoveNode(ctx context.Context, node string) error {
	nodeID, err := c.drainNode(ctx, node)
	if errors.Is(err, errUnknownNode) {
		// A status omits the removed nodes. The client's map may be outdated, so the leader confirms the state.
		for _, known := range slices.Backward(c.getNewestMap().GetNodes()) {
			if known.Address != "" && isNamedBy(known.Address, known.Id, node) {
				_, err = c.setNodeState(ctx, known.Id, wire.NodeState_REMOVED)
				return err
			}
		}
	}
	if err != nil {
		return err
	}
	// A new metadata leader refuses until it has the reports of all groups.
	return pollUntil(ctx, func() (bool, error) {
		_, err := c.setNodeState(ctx, nodeID, wire.NodeState_REMOVED)
		return err == nil, err
	})
}

func (c *Client) drainNode(ctx context.Context, node string) (nodeID uint32, err error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	target := findNode(status, node)
	if target == nil {
		return 0, fmt.Errorf("cluster %s has %w %q", status.ClusterId, errUnknownNode, node)
	}
	drainMap, err := c.setNodeState(ctx, target.Id, wire.NodeState_DRAINING)
	if err != nil {
		return 0, err
	}
	return target.Id, pollUntil(ctx, func() (bool, error) {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return false, err
		}
		if status.MapVersion < drainMap.GetVersion() {
			return false, fmt.Errorf("the status is from map version %d, but the drain began in version %d", status.MapVersion, drainMap.GetVersion())
		}
		err = clusterstatus.CheckDrained(status, target.Id)
		return err == nil, err
	})
}

// setNodeState returns a committed map in which the node has state.
func (c *Client) setNodeState(ctx context.Context, nodeID uint32, state wire.NodeState) (*wire.ClusterMap, error) {
	body := &wire.AdminRequest_SetNodeState{SetNodeState: &wire.SetNodeStateRequest{NodeId: nodeID, State: state}}
	response, err := c.callLeader(ctx, &wire.AdminRequest{Body: body}, updateTimeout)
	return response.GetClusterMap(), err
}

func findNode(status *wire.ClusterStatus, addressOrID string) *wire.NodeStatus {
	for _, node := range status.Nodes {
		if isNamedBy(node.Address, node.Id, addressOrID) {
			return node
		}
	}
	return nil
}

func isNamedBy(address string, nodeID uint32, addressOrID string) bool {
	return address == addressOrID || strconv.FormatUint(uint64(nodeID), 10) == addressOrID
}
