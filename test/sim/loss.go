package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// Any machine may lose its state, but only once the loss of the previous one is repaired, as
// "Restarts and lost disks" in docs/replication.md defines it. That of a whole machine
// is repaired only if the operator removes its node.

// chooseDamaged returns target, or the previous damaged machine if its loss is not repaired.
func (s *simulation) chooseDamaged(target *machine) *machine {
	if s.detectRepair() {
		return target
	}
	return s.damaged
}

// crashForLoss crashes m and makes it the damaged machine. It reports false if m is already down.
func (s *simulation) crashForLoss(m *machine) bool {
	if s.crashNode(m) == nil {
		return false
	}
	if s.damaged != nil && s.damaged != m {
		s.coverage["loss of state after that of another machine"]++
	}
	if s.damaged != nil && s.damaged.isLost {
		s.coverage["loss of state after the removal of a lost machine"]++
	}
	s.damaged, s.isRepaired = m, false
	m.mayBeRetired = s.recoverCommand != nil // Its next disk may be from an earlier generation.
	return true
}

func (s *simulation) replaceDisk(target *machine) func() {
	m := s.chooseDamaged(target)
	if !s.crashForLoss(m) {
		return nil
	}
	if m.staleCopy == nil || s.scheduler.Rand().IntN(2) == 0 {
		m.wipeDisk()
	} else {
		m.restoreStaleCopy()
	}
	return m.start
}

func (m *machine) wipeDisk() {
	m.sim.logf("%s gets an empty disk", m.address)
	m.disk = m.newEmptyDisk()
}

func (m *machine) restoreStaleCopy() {
	m.sim.logf("%s gets a stale copy", m.address)
	m.disk, m.staleCopy = *m.staleCopy, nil
}

// loseMachine ends a node for good, and adds a machine that can take its replicas.
func (s *simulation) loseMachine(target *machine) func() {
	if m := s.chooseDamaged(target); !s.isOneOfTwoVoters(m) && s.crashForLoss(m) {
		s.logf("%s is lost", m.address)
		m.isLost = true
		s.addMachine().start()
		s.replaceStrandedOperator()
		if s.scheduler.Rand().IntN(2) == 0 {
			s.settings.duration += 2 * time.Second // Leaves time for the next loss.
			s.addReplacementMachines()
			s.removeNode(m)
		}
	}
	return nil
}

// replaceStrandedOperator starts another operator unless it knows an initialized machine that is not lost.
func (s *simulation) replaceStrandedOperator() {
	if !s.operator.knowsRunningMachine() {
		s.coverage["operator knew only lost machines"]++
		s.operator = s.startClient()
	}
}

// knowsRunningMachine reports whether a seed of c, or a node of its map, is initialized and not lost. An empty
// node has no map to return, and never joins once the members in its join list are lost.
func (c *client) knowsRunningMachine() bool {
	return slices.ContainsFunc(c.sim.machines, func(m *machine) bool {
		clusterMap := c.router.ClusterMap()
		isKnown := slices.Contains(c.seeds, m.address) || clusterMap != nil && placement.FindAddress(clusterMap, m.address) != nil
		return isKnown && !m.isLost && m.node.ClusterMap() != nil
	})
}

// removeNode does what `primakv node remove` does, in the background and until it succeeds.
func (s *simulation) removeNode(m *machine) {
	node := s.findNode(m)
	if node.GetState() == wire.NodeState_REMOVED {
		return
	}
	change := &wire.SetNodeStateRequest{NodeId: node.GetId(), State: wire.NodeState_DRAINING}
	if node.GetState() == wire.NodeState_DRAINING {
		change.State = wire.NodeState_REMOVED
	}
	s.setNodeState(change, func() { s.operator.After(100*time.Millisecond, func() { s.removeNode(m) }) })
}

// isOneOfTwoVoters reports whether a group may have no majority without m, because the replica of an
// earlier damaged or silent machine has not been promoted, or because the cluster started with two nodes.
func (s *simulation) isOneOfTwoVoters(m *machine) bool {
	nodeID := s.findNode(m).GetId()
	return slices.ContainsFunc(s.machines, func(other *machine) bool {
		report := other.node.GetStatus().Report
		isUnknown := other.node.ClusterMap() != nil && report.NodeId == 0 // It has not reported since its start.
		return !other.isLost && (isUnknown || slices.ContainsFunc(report.Replicas, func(replica *wire.ReplicaReport) bool {
			voters := slices.DeleteFunc(slices.Clone(replica.Status.VoterNodeIds), func(id uint32) bool { return slices.Contains(replica.Status.DemotedNodeIds, id) })
			return len(voters) == 2 && slices.Contains(voters, nodeID)
		}))
	})
}

// assembleStaleMajority isolates the three former replicas of a shard: one that was stopped until it
// had been replaced, one that was then wiped and replaced, and one on a stale copy from before both.
// Independent faults almost never form this sequence. It is long, so only some settings allow it.
func (s *simulation) assembleStaleMajority(*machine) func() {
	if s.settings.nodeCount < maxMachineCount-1 || s.settings.replaceAfter > 2*time.Second || !s.detectRepair() {
		return nil
	}
	random := s.scheduler.Rand()
	shard := keyspace.GroupID(1 + random.IntN(s.settings.shardCount))
	members := s.listMembers(shard)
	if len(members) != 3 || slices.ContainsFunc(members, func(m *machine) bool { return m.endpoint.isDead }) {
		return nil
	}
	random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	stopped, wiped, restored := members[0], members[1], members[2]
	if len(s.machines) < maxMachineCount {
		s.addMachine().start() // It takes the metadata replica of stopped.
	}
	restored.staleCopy = new(restored.captureDisk())
	stopped.crash()
	waitUntilReplaced := func(m *machine) bool {
		return s.advanceUntil(func() bool { return !s.isMember(m, shard) && s.areEarlierReplicasRemoved(m, shard) })
	}
	if !waitUntilReplaced(stopped) || !s.advanceUntil(s.detectRepair) || !s.crashForLoss(wiped) {
		return stopped.start
	}
	wiped.wipeDisk()
	waitUntilReplaced(wiped)
	wiped.start()
	if !s.advanceUntil(s.detectRepair) || !s.crashForLoss(restored) {
		return stopped.start
	}
	s.coverage["stale majority assembled"]++
	restored.restoreStaleCopy()
	restored.start()
	stopped.start()
	return s.isolateMachines(members...)
}

// advanceUntil reports whether condition became true within the time that a replacement takes.
func (s *simulation) advanceUntil(condition func() bool) bool {
	return s.waitUntil(s.settings.replaceAfter+2*time.Second, func() error {
		if !condition() {
			return errors.New("the condition is false")
		}
		return nil
	}) == nil
}

// detectRepair reports whether no loss counts against any group. It reads the nodes' last reports.
func (s *simulation) detectRepair() bool {
	if s.damaged == nil || s.isRepaired {
		return true
	}
	if s.recoverCommand.isRunning() || s.isRestoreUnreported {
		return false
	}
	m, clusterMap := s.damaged, s.findCurrentMap()
	isRemoved := s.findNode(m).GetState() == wire.NodeState_REMOVED
	if !isRemoved && (m.endpoint.isDead || m.node.GetStatus().Report.MapVersion < clusterMap.Version) {
		return false
	}
	for index := range clusterMap.Groups {
		group := keyspace.GroupID(index)
		if !isRemoved && !s.isReplicaCurrent(m, group) || !s.areEarlierReplicasRemoved(m, group) || s.hasSingleVoter(group, clusterMap.Generation) {
			return false
		}
	}
	s.logf("the loss of %s is repaired", m.address)
	s.isRepaired = true
	return true
}

// hasSingleVoter reports whether a recovery has restarted group from one replica, as it may the
// child of a split that has just begun, and no other has been promoted.
func (s *simulation) hasSingleVoter(group keyspace.GroupID, generation uint64) bool {
	return generation > 0 && !slices.ContainsFunc(s.listMembers(group), func(member *machine) bool {
		status := member.findReplicaStatus(group)
		return keyspace.GetGeneration(status.GetCommitTerm()) == generation && len(status.GetVoterNodeIds()) > 1
	})
}

// isReplicaCurrent reports whether m has caught up in group, or is no member and has no replica.
func (s *simulation) isReplicaCurrent(m *machine, group keyspace.GroupID) bool {
	status := m.findReplicaStatus(group)
	if !s.isMember(m, group) {
		return status == nil
	}
	return status != nil && !status.Recovering &&
		keyspace.GetIncarnation(status.ReplicaId) == s.network.observer.groups[group].incarnations[keyspace.GetNodeID(status.ReplicaId)]
}

// areEarlierReplicasRemoved reports whether each member of group has applied the removal of all
// replicas of m, apart from the last if m is a member.
func (s *simulation) areEarlierReplicasRemoved(m *machine, group keyspace.GroupID) bool {
	nodeID := s.findNode(m).GetId()
	// An incarnation is the index of the entry that added it, after the removal of the previous one.
	incarnation := s.network.observer.groups[group].incarnations[nodeID]
	return !slices.ContainsFunc(s.listMembers(group), func(member *machine) bool {
		status := member.findReplicaStatus(group)
		isConfigured := slices.Contains(status.GetVoterNodeIds(), nodeID) || slices.Contains(status.GetLearnerNodeIds(), nodeID)
		return status.GetAppliedIndex() < max(incarnation, 1) || isConfigured && !s.isMember(m, group)
	})
}

// findCurrentMap returns the latest cluster map that any node has.
func (s *simulation) findCurrentMap() (latest *wire.ClusterMap) {
	for _, m := range s.machines {
		if clusterMap := m.node.ClusterMap(); clusterMap.GetVersion() > latest.GetVersion() {
			latest = clusterMap
		}
	}
	return latest
}

// findNode returns the node of m, also if it is removed, or nil if m has not joined the cluster.
func (s *simulation) findNode(m *machine) *wire.Node {
	nodes := s.findCurrentMap().GetNodes()
	if index := slices.IndexFunc(nodes, func(node *wire.Node) bool { return node.Address == m.address }); index >= 0 {
		return nodes[index]
	}
	return nil
}

// listMembers returns the machines that the current map names for group.
func (s *simulation) listMembers(group keyspace.GroupID) (members []*machine) {
	clusterMap := s.findCurrentMap()
	for _, nodeID := range clusterMap.Groups[group].NodeIds {
		members = append(members, s.findMachine(placement.FindNode(clusterMap, nodeID).Address))
	}
	return members
}

func (s *simulation) isMember(m *machine, group keyspace.GroupID) bool {
	return slices.Contains(s.listMembers(group), m)
}

// findReplicaStatus returns nil if the last report of m has no replica of group.
func (m *machine) findReplicaStatus(group keyspace.GroupID) *wire.ReplicaStatus {
	for _, replica := range m.node.GetStatus().Report.Replicas {
		if replica.Status.Group == group {
			return replica.Status
		}
	}
	return nil
}
