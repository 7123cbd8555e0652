package node

import (
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// Two processes have one node ID if a node was started on a copy of its directory while its former process still
// runs. Package recovery lets only one of them count. This file stops the one that the node's address does not
// lead to, whose messages would disturb the other's leaderships and hide its failure.

const (
	// processCheckTimeout delays the first report of a new process that the metadata leader cannot dial.
	processCheckTimeout = reportTimeout / 2
	// duplicateGracePeriod lets the connections to a former process fail before its successor stops.
	duplicateGracePeriod = 5 * time.Second
)

// duplicateDetector is confined to the control loop, which also runs the metadata group.
type duplicateDetector struct {
	// processIDs holds, by node ID, the process whose reports this node accepts as the metadata leader.
	processIDs map[uint32]uint64
	// stopAt is 0 unless the leader has answered that this process is a duplicate, and no report was accepted since.
	stopAt time.Duration
}

// HandleCall passes on a report of a new process only after a check of its address.
func (m hostedMetadata) HandleCall(call rpc.Call) {
	if report := call.Request.GetAdmin().GetReport(); report != nil && m.node.isFromNewProcess(report) {
		m.node.checkReportingProcess(call, report)
	} else {
		m.Group.HandleCall(call)
	}
}

// isFromNewProcess reports whether the node of report has reported from another process before.
func (n *Node) isFromNewProcess(report *wire.NodeReport) bool {
	if node := placement.FindNode(n.ClusterMap(), report.NodeId); node == nil || node.Address != report.Address {
		return false
	}
	if n.duplicates.processIDs == nil {
		n.duplicates.processIDs = map[uint32]uint64{}
	}
	if _, ok := n.duplicates.processIDs[report.NodeId]; !ok {
		n.duplicates.processIDs[report.NodeId] = report.ProcessId
	}
	return n.duplicates.processIDs[report.NodeId] != report.ProcessId
}

// checkReportingProcess handles call again, unless another process of the same node answers at its address.
func (n *Node) checkReportingProcess(call rpc.Call, report *wire.NodeReport) {
	n.probeAddress(report.Address, func(response *wire.Response) {
		found := response.GetAdmin().GetProbe()
		if found.GetPhase() == wire.InitPhase_PHASE_INITIALIZED && found.ClusterId == n.ClusterID() && found.Address == report.Address && found.ProcessId != report.ProcessId {
			n.duplicates.processIDs[report.NodeId] = found.ProcessId
			n.config.Logger.Warn("two processes run as one node; ignoring the one that its address does not lead to", "node_id", report.NodeId, "address", report.Address)
			call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Report{Report: &wire.ReportResponse{IsDuplicate: true}}})
			return
		}
		n.duplicates.processIDs[report.NodeId] = report.ProcessId
		n.host.Load().HandleFrame(&wire.Frame{Requests: []*wire.Request{call.Request}}, call.Responder)
	})
}

// probeAddress avoids the open connection to address, which may lead to a process from before the name has moved.
func (n *Node) probeAddress(address string, done func(*wire.Response)) {
	if n.config.CallOnNewConnection == nil {
		n.router.CallNode(address, newProbe(""), processCheckTimeout, done)
		return
	}
	n.config.CallOnNewConnection(address, newProbe(""), processCheckTimeout, func(response *wire.Response) {
		n.loop.Post(func() { done(response) })
	})
}

// stopIfDuplicate takes the metadata leader's answer to a report.
func (n *Node) stopIfDuplicate(isDuplicate bool) {
	switch now := n.loop.Now(); {
	case !isDuplicate:
		n.duplicates.stopAt = 0
	case n.duplicates.stopAt == 0:
		n.duplicates.stopAt = now + duplicateGracePeriod
	case now >= n.duplicates.stopAt:
		n.config.OnFailure(fmt.Errorf("another process runs as node %d, and the cluster reaches that one at %s; if this process is to replace it, stop the other first",
			n.identity.record.NodeId, n.config.Address))
	}
}
