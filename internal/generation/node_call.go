package generation

import (
	"time"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// nodeCall is one step on one node. Its request is repeated because a copy may be lost, but the answer to any copy counts:
// each copy waits for the node's disk, so a later one is no faster than the first. All steps are idempotent.
type nodeCall struct {
	run       *Run
	node      *wire.Node
	request   *wire.RecoveryRequest
	deadline  time.Duration
	done      func(*wire.Error) // nil once called.
	copyCount int
}

// callNode repeats request until node answers or deadline has passed, and records an inspection in the answer. It does not call
// done after the end of the run.
func (r *Run) callNode(node *wire.Node, request *wire.RecoveryRequest, deadline time.Duration, done func(*wire.Error)) {
	(&nodeCall{run: r, node: node, request: request, deadline: deadline, done: done}).sendCopy()
}

func (c *nodeCall) sendCopy() {
	if c.run.done == nil || c.done == nil {
		return
	}
	c.copyCount++
	copyNumber, remainingTime := c.copyCount, c.deadline-c.run.config.Loop.Now()
	c.run.config.Router.CallNode(c.node.Address, wrapRecoveryRequest(c.request), max(attemptTimeout, remainingTime), func(response *wire.Response) {
		c.handleResponse(copyNumber, response)
	})
	if remainingTime > attemptTimeout {
		c.scheduleCopy(attemptTimeout)
	}
}

// scheduleCopy sends a copy after delay, unless another precedes it.
func (c *nodeCall) scheduleCopy(delay time.Duration) {
	copyCount := c.copyCount
	c.run.config.Loop.After(delay, func() {
		if c.copyCount == copyCount {
			c.sendCopy()
		}
	})
}

func (c *nodeCall) handleResponse(copyNumber int, response *wire.Response) {
	r, done := c.run, c.done
	if r.done == nil || done == nil {
		return
	}
	found, failure := response.GetAdmin().GetInspection(), response.Error
	if report := found.GetReport(); report.GetNodeId() != 0 && report.NodeId != c.node.Id {
		failure = rpc.Errorf(wire.ErrorCode_CONFLICT, "the address leads to node %d", report.NodeId)
	}
	if found.GetClusterMap().GetVersion() >= r.newestMap.Version {
		r.newestMap = found.ClusterMap
	}
	switch isUnavailable := failure.GetCode() == wire.ErrorCode_UNAVAILABLE; {
	case isUnavailable && copyNumber < c.copyCount: // A later copy may still succeed.
	case isUnavailable && r.config.Loop.Now() < c.deadline:
		c.scheduleCopy(retryDelay)
	default:
		if failure == nil && found != nil {
			r.inspections[c.node.Id] = inspection{NodeInspection: found}
		}
		c.done = nil
		done(failure)
	}
}
