package metadata

import (
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
)

// nodeRecord is what the leader has heard from one node in its term.
type nodeRecord struct {
	report *wire.NodeReport // nil before the first.
	// heardAt is the time of report, or else when the term started or the node was added.
	heardAt time.Duration
}

func (l *leader) handleReport(call rpc.Call, report *wire.NodeReport) {
	l.restoreRegistration(report)
	node := placement.FindNode(l.latestMap, report.GetNodeId())
	if node == nil {
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "cluster %s has no node %d", l.latestMap.ClusterId, report.GetNodeId()))
		return
	}
	if report.Address != "" && report.Address != node.Address {
		// Two recoveries that do not know of each other can assign one node ID twice.
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "node %d is %s, but %s reports under its ID", node.Id, node.Address, report.Address))
		return
	}
	if node.State != wire.NodeState_REMOVED {
		l.nodes[node.Id-1] = nodeRecord{report: report, heardAt: l.config.Loop.Now()}
		for _, replica := range report.Replicas {
			l.retention.setRecordFloor(replica.GetStatus().GetGroup(), replica.GetShard().GetRecordFloor())
		}
		if node.Zone != report.Zone {
			l.editMap(func(next *wire.ClusterMap) { next.Nodes[node.Id-1].Zone = report.Zone })
		}
	}
	response := &wire.ReportResponse{Watermarks: l.state.Retention.GetWatermarks()}
	if l.state.ClusterMap.GetVersion() > report.MapVersion {
		response.ClusterMap = l.state.ClusterMap
	}
	call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Report{Report: response}})
}

func (l *leader) getReportAge(nodeID uint32) time.Duration {
	return l.config.Loop.Now() - l.nodes[nodeID-1].heardAt
}

func (l *leader) getHealth(nodeID uint32) placement.Health {
	switch reportAge := l.getReportAge(nodeID); {
	case reportAge >= l.config.Settings.ReplaceAfter:
		return placement.Dead
	case reportAge >= l.config.Settings.getLiveTimeout() || l.nodes[nodeID-1].report == nil:
		return placement.Suspect
	default:
		return placement.Live
	}
}

func (l *leader) probeUnresponsiveNodes() {
	for _, node := range l.latestMap.Nodes {
		if node.State != wire.NodeState_REMOVED && l.getReportAge(node.Id) >= l.config.Settings.getLiveTimeout() {
			l.config.ProbeNode(node.Address)
		}
	}
}

func (l *leader) getStatus() *wire.ClusterStatus {
	var reports []*wire.NodeReport
	awaitsReports := false
	for _, node := range l.latestMap.Nodes {
		if l.getHealth(node.Id) == placement.Live {
			reports = append(reports, l.nodes[node.Id-1].report)
		} else if node.State != wire.NodeState_REMOVED && l.getReportAge(node.Id) < l.config.Settings.getLiveTimeout() {
			awaitsReports = true
		}
	}
	status := clusterstatus.Assemble(l.latestMap, reports)
	status.AwaitsReports = awaitsReports
	if status.Watermarks = l.state.Retention.GetWatermarks(); status.Watermarks == nil {
		status.Watermarks = new(wire.Watermarks)
	}
	return status
}
