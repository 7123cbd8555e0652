package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// resumeTimeout is the promised time from a restart until commits resume.
	resumeTimeout = 3 * time.Second
	// demotionTimeout is the promised time from the death of a node until another may restart without waiting for it.
	demotionTimeout = 6 * time.Second
)

// formerHost is what a node leaves behind if it starts on another host, with a copy of its disk.
type formerHost struct {
	disk   disk
	marker recovery.Marker
}

// openMarker implements node.Config.OpenMarker.
func (m *machine) openMarker(_ string, _ uint32, _ int) recovery.Marker {
	if m.marker == nil {
		m.marker = make(recovery.Marker, keyspace.MaxShardCount+1)
	}
	return m.marker
}

// openCommitMarker implements node.Config.OpenCommitMarker.
func (m *machine) openCommitMarker(_ string, _ uint32, _ int) recovery.CommitMarker {
	if m.commitMarker == nil {
		m.commitMarker = make(recovery.CommitMarker, keyspace.MaxShardCount+1)
	}
	return m.commitMarker
}

// leaveHost makes the stopped node start without its markers.
func (m *machine) leaveHost() {
	m.commitMarker = nil
	m.dropMarker()
}

// dropMarker makes the stopped node start as after a reboot, with only its commit marker.
func (m *machine) dropMarker() {
	if m.marker != nil {
		m.formerHost, m.marker = &formerHost{m.captureDisk(), m.marker}, nil
	}
}

// returnToFormerHost moves a node to another host, lets it commit while a second node is isolated, and then
// starts it beside that node on its former host, where the stale disk matches the stale marker.
func (s *simulation) returnToFormerHost(m *machine) func() {
	lagging := drawOne(s.scheduler.Rand(), s.machines)
	if lagging == m || !s.detectRepair() || s.crashNode(m) == nil {
		return nil
	}
	m.leaveHost()
	m.start()
	s.scheduler.Advance(drawDuration(s.scheduler.Rand(), time.Second))
	defer s.isolateMachines(lagging)()
	s.scheduler.Advance(drawDuration(s.scheduler.Rand(), 2*time.Second))
	if m.formerHost == nil || !s.crashForLoss(m) {
		return nil
	}
	s.coverage["node returned to a former host"]++
	former := m.formerHost
	m.formerHost = nil
	m.leaveHost()
	m.disk, m.marker = former.disk, former.marker
	m.start()
	return s.isolateMachines(m, lagging)
}

// checkRestart kills one node of a healthy shard and restarts another, and requires that commits resume
// without an operator.
func (s *simulation) checkRestart() error {
	random := s.scheduler.Rand()
	if random.IntN(2) == 0 && !s.requiresRestartCheck {
		return nil
	}
	s.scheduler.Advance(2 * s.settings.reportInterval) // No report from before the last fault remains.
	if err := s.waitUntil(recoveryTimeout, s.checkReplicas); err != nil {
		return err
	}
	shard := keyspace.GroupID(1 + random.IntN(s.settings.shardCount))
	if len(s.listMembers(shard)) < 3 && !s.requiresRestartCheck {
		return nil
	}
	if err := s.restoreRedundancy(); err != nil {
		return err
	}
	members := s.listMembers(shard)
	random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return s.checkCommitAfterRestart(members[0], members[1])
}

// restoreRedundancy adds a node if a group has fewer than three replicas, as after a recovery beside a drain.
func (s *simulation) restoreRedundancy() error {
	lacksReplicas := func() bool {
		return slices.ContainsFunc(s.findCurrentMap().Groups, func(group *wire.Placement) bool { return len(group.NodeIds) < 3 })
	}
	if !lacksReplicas() {
		return nil
	}
	s.coverage["node added before the restart"]++
	s.addMachine().start()
	return s.waitUntil(recoveryTimeout, func() error {
		if lacksReplicas() {
			return fmt.Errorf("a group has fewer than 3 replicas after a node was added\n%s", s.describeReplicas())
		}
		return s.checkReplicas()
	})
}

func (s *simulation) checkCommitAfterRestart(dead, restarted *machine) error {
	random := s.scheduler.Rand()
	s.logf("%s dies", dead.address)
	dead.crash()
	defer dead.start()
	s.scheduler.Advance(demotionTimeout + drawDuration(random, 3*time.Second))

	s.logf("%s restarts", restarted.address)
	s.coverage["restart while another node was dead"]++
	restarted.crash()
	s.scheduler.Advance(drawDuration(random, 2*time.Second))
	restarted.start()
	restartedAt := s.scheduler.Now()
	err := s.waitUntil(resumeTimeout, s.commitFinalTxn)
	if delay := s.scheduler.Now() - restartedAt; err != nil || delay > resumeTimeout {
		return errors.Join(fmt.Errorf("no commit for %v after %s restarted while %s was dead\n%s", delay, restarted.address, dead.address, s.describeReplicas()), err)
	}
	return nil
}
