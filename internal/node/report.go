package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// firstReportDelay follows a start or a won election. The delay then doubles up to the report
	// interval, so that the replicas that catch up next are reported soon as well.
	firstReportDelay = 10 * time.Millisecond
	// reportTimeout is extended by the latency of the metadata leader.
	reportTimeout = time.Second
)

// reporter schedules the node's reports to the metadata leader.
type reporter struct {
	delay             time.Duration // Before the scheduled report.
	generation        uint64        // Of the one timer that is not superseded.
	isSending         bool
	durableMapVersion uint64 // A lower bound for the map in the stored identity.
	replicaSizes      replicaSizes
	readiness         readinessTracker
}

func (n *Node) reportSoon() {
	if n.reporter.delay != firstReportDelay {
		n.scheduleReport(firstReportDelay)
	}
}

func (n *Node) scheduleReport(delay time.Duration) {
	n.reporter.generation++
	n.reporter.delay = delay
	generation, interval := n.reporter.generation, n.settings.ReportInterval
	n.loop.After(min(delay, interval), func() {
		if generation != n.reporter.generation {
			return
		}
		n.scheduleReport(min(2*delay, max(interval, 2*firstReportDelay)))
		if host := n.host.Load(); host != nil {
			n.refreshReplicaSizes(host)
			n.collectReport(host, n.sendReport)
		}
	})
}

// collectReport asks every loop for the state of its replicas, updates the node's status, and
// passes the report to done.
func (n *Node) collectReport(host *multiraft.Host, done func(*wire.NodeReport)) {
	var statuses []*wire.ReplicaStatus
	shardReports := make([]map[keyspace.GroupID]*wire.ShardReport, len(n.workers))
	pendingCount := len(n.workers) + 1
	finishPart := func() {
		if pendingCount--; pendingCount > 0 {
			return
		}
		report := &wire.NodeReport{NodeId: n.identity.record.NodeId, MapVersion: n.getReportedMapVersion(), Zone: n.config.Zone, Address: n.config.Address}
		report.Health, report.ProcessId = host.GetHealth(), n.getProcessID()
		report.Generation, report.IsFrozen = n.ClusterMap().Generation, len(n.identity.record.Promises) > 0
		report.IsRetired = slices.ContainsFunc(n.identity.record.Promises, generation.IsRetirement)
		report.Version = n.describeVersion()
		report.Disk = n.config.GetDiskSpace()
		reportsByGroup := map[keyspace.GroupID]*wire.ShardReport{}
		for _, reports := range shardReports {
			maps.Copy(reportsByGroup, reports)
		}
		for _, status := range statuses {
			report.Replicas = append(report.Replicas, &wire.ReplicaReport{
				Status: status, Shard: reportsByGroup[status.Group], StoredBytes: n.reporter.replicaSizes.bytesByGroup[status.Group],
			})
		}
		slices.SortFunc(report.Replicas, func(a, b *wire.ReplicaReport) int { return cmp.Compare(a.Status.Group, b.Status.Group) })
		n.status.Store(&Status{
			Report: report, CollectedAt: time.Now(), IsReady: n.reporter.readiness.evaluateReport(n.ClusterMap(), report), GroupCount: len(n.ClusterMap().Groups),
			IsRestoreIncomplete: n.isRestoreIncomplete.Load(),
		})
		n.clearRecoverySourceIfReplicated(report)
		done(report)
	}
	host.GetStatus(func(result []*wire.ReplicaStatus) {
		statuses = result
		n.loop.Post(finishPart)
	})
	for index, w := range n.workers {
		w.loop.Post(func() {
			shardReports[index] = make(map[keyspace.GroupID]*wire.ShardReport, len(w.shards))
			for _, s := range w.shards {
				shardReports[index][s.group] = s.getReport()
			}
			n.loop.Post(finishPart)
		})
	}
}

// getReportedMapVersion returns only a durable version during a finalization. After a crash, the node could otherwise receive the
// map of an earlier cancellation, and lower the directory whose report the leader has counted.
func (n *Node) getReportedMapVersion() uint64 {
	clusterMap := n.ClusterMap()
	if n.identity.write == nil {
		n.reporter.durableMapVersion = clusterMap.Version
	}
	if clusterMap.PendingClusterVersion != 0 {
		return n.reporter.durableMapVersion
	}
	return clusterMap.Version
}

// sendReport sends report unless one is in flight, in which case the latest follows that one.
func (n *Node) sendReport(report *wire.NodeReport) {
	if n.reporter.isSending {
		return
	}
	n.reporter.isSending = true
	request := newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Report{Report: report}})
	n.router.Call(request, reportTimeout+n.router.GetLatency(keyspace.MetadataGroup), func(response *wire.Response) {
		n.reporter.isSending = false
		if result := response.GetAdmin().GetReport(); result != nil {
			n.handleReportResponse(result)
		} else {
			n.handleMissingLeader()
		}
		if latest := n.status.Load().Report; latest != report {
			n.sendReport(latest)
		}
	})
}

func (n *Node) handleReportResponse(response *wire.ReportResponse) {
	if n.stopIfDuplicate(response.IsDuplicate); !response.IsDuplicate {
		n.updateClusterMap(response.ClusterMap)
		if response.ClusterMap != nil && response.ClusterMap.Generation != n.ClusterMap().Generation {
			return
		}
		n.identity.isIDUnconfirmed = false
		n.signer.SetKey(response.ProofKey)
		n.host.Load().SetReportedCommits(response.MissingCommits)
		n.visitShards(func(s *hostedShard) {
			s.SetWatermarks(response.Watermarks)
			s.SetClusterVersion(clusterversion.GetActive(n.ClusterMap()))
		})
	}
}

// visitShards calls visit for each open shard, on its loop.
func (n *Node) visitShards(visit func(s *hostedShard)) {
	for _, w := range n.workers {
		w.loop.Post(func() {
			for _, s := range w.shards {
				visit(s)
			}
		})
	}
}

// handleMissingLeader does without the metadata leader what the next election may depend on: it
// takes the map that the router got from other nodes, and announces the cluster to wiped voters. A voter announces it to
// all nodes, which could otherwise join another cluster.
func (n *Node) handleMissingLeader() {
	n.updateClusterMap(n.router.ClusterMap())
	clusterMap := n.ClusterMap()
	voterIDs, ownID := clusterMap.Groups[keyspace.MetadataGroup].NodeIds, n.identity.record.NodeId
	for _, node := range clusterMap.Nodes {
		if node.Id != ownID && node.State != wire.NodeState_REMOVED && (slices.Contains(voterIDs, node.Id) || slices.Contains(voterIDs, ownID)) {
			n.announceTo(node.Address)
		}
	}
}
