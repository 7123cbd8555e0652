package clusterstatus

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/primakv/primakv/internal/health"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// maxNamedShards bounds the shards that one problem lists by number.
const maxNamedShards = 8

const electionAction = "wait for the election; if it does not end, check the network between the nodes"

// diagnosis is a problem without its subject, so that the groups that share it are listed together.
type diagnosis struct{ condition, action string }

// listProblems returns the problems of groups without a leader, of nodes, and of other groups.
func listProblems(clusterMap *wire.ClusterMap, status *wire.ClusterStatus, errorsByAddress map[string]error) []*wire.Problem {
	d := diagnoser{clusterMap: clusterMap, status: status, errorsByAddress: errorsByAddress, isLive: make(map[uint32]bool), targetCount: countTargets(status.Nodes)}
	observation := ObserveCluster(status)
	d.isDrainBlocked = placement.FindBlockedDrains(clusterMap, observation)
	d.isReplacementBlocked = placement.FindBlockedReplacements(clusterMap, observation)
	var nodeProblems []*wire.Problem
	for _, node := range status.Nodes {
		if d.isLive[node.Id] = node.Live; node.Version.GetIsIncompatible() {
			nodeProblems = append(nodeProblems, describeIncompatibleNode(status, node))
		} else if !node.Live {
			nodeProblems = append(nodeProblems, d.describeMissingReport(node))
		} else if node.Health.GetCondition() >= wire.HealthCondition_HEALTH_SLOW {
			nodeProblems = append(nodeProblems, &wire.Problem{
				Description: fmt.Sprintf("node %d at %s %s", node.Id, node.Address, health.DescribeHealth(node.Health)),
				Action:      adviseRepair(node),
			})
		}
	}
	groups := ListGroups(status)
	return slices.Concat(diagnoseGroups(groups, diagnoseViolations), diagnoseGroups(groups, d.diagnoseRivals), diagnoseGroups(groups, d.diagnoseDamage),
		diagnoseGroups(groups, d.diagnoseLeader), nodeProblems, diagnoseGroups(groups, d.diagnoseReplicas), diagnoseGroups(groups, d.diagnoseDrain),
		diagnoseGroups(groups, d.diagnoseReplacement), diagnoseZones(status.Nodes))
}

func (d diagnoser) describeMissingReport(node *wire.NodeStatus) *wire.Problem {
	problem := &wire.Problem{
		Description: fmt.Sprintf("node %d at %s is not reporting (shard replicas: %d)", node.Id, node.Address, node.ReplicaCount),
		Action:      fmt.Sprintf("start it or repair its network; if it is lost, run `primakv node remove %s`", node.Address),
	}
	if err := d.errorsByAddress[node.Address]; err != nil {
		problem.Description += ": " + describeRequestError(err)
	}
	if d.hasExpiredCertificate(node) {
		problem.Action = health.GetRepairAction(wire.DelayCause_DELAY_CERTIFICATE)
	}
	return problem
}

// hasExpiredCertificate reports whether node has no report because it has presented an expired certificate, which shows that it runs.
// The cause arrives as the text of a wire.Error.
func (d diagnoser) hasExpiredCertificate(node *wire.NodeStatus) bool {
	err := d.errorsByAddress[node.Address]
	return !node.Live && err != nil && strings.Contains(err.Error(), x509.CertificateInvalidError{Reason: x509.Expired}.Error())
}

// describeRequestError keeps another cluster's ID out of the status. The cause arrives as the text of a wire.Error.
func describeRequestError(err error) string {
	if strings.Contains(err.Error(), rpc.ErrClusterMismatch.Error()) {
		return "its address leads to a node of another cluster"
	}
	return err.Error()
}

func adviseRepair(node *wire.NodeStatus) string {
	repair := health.GetRepairAction(node.Health.Cause)
	if health.IsBlocked(node.Health) {
		return repair + "; meanwhile, other replicas lead in its place if they can"
	}
	return fmt.Sprintf("faster nodes lead in its place; if this lasts, %s or run `primakv node remove %s`", repair, node.Address)
}

// diagnoseGroups returns one problem for each distinct diagnosis that is not zero.
func diagnoseGroups(groups []*wire.GroupStatus, diagnose func(*wire.GroupStatus) diagnosis) (problems []*wire.Problem) {
	var order []diagnosis
	affected := make(map[diagnosis][]keyspace.GroupID)
	for _, group := range groups {
		if found := diagnose(group); found != (diagnosis{}) {
			if affected[found] = append(affected[found], group.Group); len(affected[found]) == 1 {
				order = append(order, found)
			}
		}
	}
	for _, found := range order {
		problems = append(problems, &wire.Problem{Description: NameGroups(affected[found]) + ": " + found.condition, Action: found.action})
	}
	return problems
}

type diagnoser struct {
	isDrainBlocked       []bool // Indexed by group.
	isReplacementBlocked []bool // Likewise.
	status               *wire.ClusterStatus
	clusterMap           *wire.ClusterMap
	errorsByAddress      map[string]error // The failed requests for reports.
	isLive               map[uint32]bool
	targetCount          int
}

func diagnoseViolations(group *wire.GroupStatus) diagnosis {
	if group.Report.GetInvariantViolations() == 0 {
		return diagnosis{}
	}
	return diagnosis{"the leader on " + group.LeaderAddress + " refused requests that violate an invariant", "keep that node's log and report a bug"}
}

func (d diagnoser) diagnoseRivals(group *wire.GroupStatus) diagnosis {
	rival := findRivalLeader(group)
	if rival == nil {
		return diagnosis{}
	}
	rivalName := d.nameNodes([]uint32{keyspace.GetNodeID(rival.ReplicaId)})
	return diagnosis{
		fmt.Sprintf("both %s and %s report that they lead, with different voters", group.LeaderAddress, rivalName),
		fmt.Sprintf("if this lasts for more than a few seconds, stop %s, keep its data directory and report a bug", rivalName),
	}
}

// listElectors returns the nodes that an election of group may need: the voters of its latest replica, and the desired
// nodes. It omits the live target of a move that has no data yet, which has lost no disk, and removed nodes, which
// never run again. A replica that has not applied the entries of a recovery still lists those as voters.
func (d diagnoser) listElectors(group *wire.GroupStatus) []uint32 {
	voterIDs := findLatestReplica(group).GetVoterNodeIds()
	nodeIDs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(voterIDs, group.NodeIds))))
	return slices.DeleteFunc(nodeIDs, func(nodeID uint32) bool {
		isTarget := len(voterIDs) > 0 && !slices.Contains(voterIDs, nodeID) && d.isLive[nodeID] && findReplica(group, nodeID).GetLastIndex() == 0
		node := placement.FindNode(d.clusterMap, nodeID) // It is nil if the report is newer than the map.
		return isTarget || node == nil || node.State == wire.NodeState_REMOVED
	})
}

func (d diagnoser) diagnoseLeader(group *wire.GroupStatus) diagnosis {
	if group.LeaderNodeId != 0 {
		return diagnosis{}
	}
	if names := d.nameNodes(listIncompatibleMembers(d.status, group)); names != "" {
		return diagnosis{fmt.Sprintf("no leader; the replicas on %s run another version", names), d.adviseRelease(names)}
	}
	var downIDs, recoveringIDs, emptyIDs, survivorIDs []uint32
	for _, nodeID := range d.listElectors(group) {
		if !d.isLive[nodeID] {
			downIDs = append(downIDs, nodeID)
			continue
		}
		replica := findReplica(group, nodeID)
		if replica.GetRecovering() {
			recoveringIDs = append(recoveringIDs, nodeID)
		}
		if replica.GetLastIndex() == 0 {
			emptyIDs = append(emptyIDs, nodeID)
		} else {
			survivorIDs = append(survivorIDs, nodeID)
		}
	}
	demotedIDs := slices.DeleteFunc(slices.Clone(findLatestReplica(group).GetDemotedNodeIds()), func(nodeID uint32) bool { return !d.isLive[nodeID] })
	switch voterIDs := findLatestReplica(group).GetVoterNodeIds(); {
	case len(downIDs) > 0 && len(recoveringIDs) > 0 && len(survivorIDs) > 0:
		intactIDs := slices.DeleteFunc(recoveringIDs, func(nodeID uint32) bool { return slices.Contains(emptyIDs, nodeID) })
		cause := d.describeRestarts(intactIDs)
		if len(intactIDs) == 0 {
			cause = fmt.Sprintf("the replicas on %s have no data", d.nameNodes(emptyIDs))
		}
		return diagnosis{
			fmt.Sprintf("no leader; %s, and those on %s are down", cause, d.nameNodes(downIDs)),
			d.adviseStart(downIDs),
		}
	case len(downIDs) > 0 && len(demotedIDs) > 0:
		return diagnosis{
			fmt.Sprintf("no leader; the replicas on %s lost their vote while they were unavailable, and those on %s are down", d.nameNodes(demotedIDs), d.nameNodes(downIDs)),
			d.adviseStart(downIDs),
		}
	case len(downIDs) > 0:
		return diagnosis{fmt.Sprintf("no leader; the replicas on %s are down", d.nameNodes(downIDs)), d.adviseStart(downIDs)}
	case len(survivorIDs) > 0 && len(emptyIDs) >= len(survivorIDs):
		return diagnosis{
			fmt.Sprintf("no leader; the replicas on %s have no data", d.nameNodes(emptyIDs)),
			"start those nodes on their disks; if these are lost, " + d.adviseRecovery(),
		}
	case len(emptyIDs) > 0 && len(survivorIDs) == 0 && len(voterIDs) == 0:
		return diagnosis{
			fmt.Sprintf("no leader; the replicas on %s have no data", d.nameNodes(emptyIDs)),
			"wait if the cluster is being initialized; otherwise start those nodes on their disks; " +
				"if these are lost, restore a backup into a new cluster, or " + d.adviseRecovery(),
		}
	case len(voterIDs) == 1 && slices.Contains(recoveringIDs, voterIDs[0]):
		return diagnosis{
			fmt.Sprintf("no leader; the single voter on %s may be a copy from before its group grew", d.nameNodes(voterIDs)),
			d.adviseRecovery(),
		}
	case len(recoveringIDs) > 1:
		return diagnosis{
			"no leader; " + d.describeRestarts(recoveringIDs),
			electionAction + "; if two nodes have lost data, " + d.adviseRecovery(),
		}
	}
	for _, replica := range group.Replicas {
		if replica.WaitReason != "" && replica.WaitReason != "no leader" {
			return diagnosis{"no leader; " + strings.TrimPrefix(replica.WaitReason, "no leader: "), electionAction}
		}
	}
	return diagnosis{"no leader", electionAction}
}

func (d diagnoser) describeRestarts(nodeIDs []uint32) string {
	return fmt.Sprintf("the replicas on %s have restarted or paused and may be stale copies", d.nameNodes(nodeIDs))
}

// adviseRenewal returns the action for those of downIDs whose certificate has expired, or "" if there are none.
func (d diagnoser) adviseRenewal(downIDs []uint32) string {
	names := nameMatchingNodes(d.status, func(node *wire.NodeStatus) bool {
		return slices.Contains(downIDs, node.Id) && d.hasExpiredCertificate(node)
	})
	if names == "" {
		return ""
	}
	return fmt.Sprintf("on %s, %s", names, health.GetRepairAction(wire.DelayCause_DELAY_CERTIFICATE))
}

func (d diagnoser) adviseStart(downIDs []uint32) string {
	if renewal := d.adviseRenewal(downIDs); renewal != "" {
		return renewal
	}
	return fmt.Sprintf("start %s; if that is impossible, %s", d.nameNodes(downIDs), d.adviseRecovery())
}

// adviseRecovery names all nodes that are down, because every other must answer.
func (d diagnoser) adviseRecovery() string {
	var downIDs []uint32
	for _, node := range d.clusterMap.Nodes {
		if node.State != wire.NodeState_REMOVED && !d.isLive[node.Id] {
			downIDs = append(downIDs, node.Id)
		}
	}
	if names := nameMatchingNodes(d.status, func(node *wire.NodeStatus) bool { return node.Version.GetIsIncompatible() }); names != "" {
		return "first " + d.adviseRelease(names)
	}
	if renewal := d.adviseRenewal(downIDs); renewal != "" {
		return "first, " + renewal
	}
	command := "primakv recover"
	if len(downIDs) > 0 {
		command += " --lost " + strings.ReplaceAll(d.nameNodes(downIDs), " ", "")
	}
	return fmt.Sprintf("run `%s`, which refuses a possible loss of data%s", command, d.describeUnverifiedDisks())
}

func (d diagnoser) adviseRelease(nodeNames string) string {
	return fmt.Sprintf("restart %s with a release that supports version %d", nodeNames, d.status.Upgrade.ClusterVersion)
}

// diagnoseReplicas skips the replicas that are damaged or on nodes that are down, which other problems cover.
func (d diagnoser) diagnoseReplicas(group *wire.GroupStatus) diagnosis {
	if group.Ready || group.LeaderNodeId == 0 {
		return diagnosis{}
	}
	isCovered := func(nodeID uint32) bool { return !d.isLive[nodeID] || findReplica(group, nodeID).GetDamage() != "" }
	const action = "wait; if it does not end, read the logs of the group's nodes"
	stalledIDs := slices.DeleteFunc(slices.Clone(GetLeader(group).GetStalledNodeIds()), isCovered)
	fullIDs := slices.DeleteFunc(d.listStalledVotersWithoutSpace(group), isCovered)
	switch nodeIDs := slices.DeleteFunc(listUnconfirmedNodes(group), isCovered); {
	case len(fullIDs) > 0:
		return diagnosis{
			fmt.Sprintf("the replicas on %s make no progress, and lack the disk space for a snapshot beside their old data", d.nameNodes(fullIDs)),
			"give those nodes more disk space, or replace them: add a node, and run `primakv node remove`",
		}
	case len(stalledIDs) > 0:
		return diagnosis{fmt.Sprintf("the copy to %s makes no progress", d.nameNodes(stalledIDs)), stalledCopyAction}
	case len(nodeIDs) > 0:
		slices.Sort(nodeIDs)
		return diagnosis{fmt.Sprintf("the replicas on %s are catching up", d.nameNodes(nodeIDs)), action}
	case !placement.IsSettled(group.NodeIds, GetLeader(group)):
		return diagnosis{"a change of replicas is in progress", action}
	case lacksReplicas(group, d.targetCount) && !d.isReplacementBlocked[group.Group]:
		return diagnosis{"more replicas have yet to be added", action}
	default:
		return diagnosis{}
	}
}

func (d diagnoser) nameNodes(nodeIDs []uint32) string {
	addresses := make([]string, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		addresses[index] = placement.FindNode(d.clusterMap, nodeID).GetAddress()
	}
	return strings.Join(addresses, ", ")
}

// NameGroups names groups, which are in ascending order and not empty.
func NameGroups(groups []keyspace.GroupID) string {
	switch {
	case groups[0] == keyspace.MetadataGroup && len(groups) == 1:
		return "the metadata group"
	case groups[0] == keyspace.MetadataGroup:
		return "the metadata group and " + NameGroups(groups[1:])
	case len(groups) == 1:
		return fmt.Sprintf("shard %d", groups[0])
	}
	var numbers []string
	for _, group := range groups[:min(len(groups), maxNamedShards)] {
		numbers = append(numbers, strconv.Itoa(int(group)))
	}
	if len(groups) > maxNamedShards {
		return fmt.Sprintf("shards %s and %d more", strings.Join(numbers, ", "), len(groups)-maxNamedShards)
	}
	return "shards " + strings.Join(numbers, ", ")
}
