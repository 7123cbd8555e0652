package sim

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/continuity"
	"github.com/primakv/primakv/internal/wire"
)

// A process cannot be copied, but a run depends on its seed alone. A snapshot with memory is therefore only an instant
// of the run. Its restore repeats the run until then, and moves the process of that repetition into the current run.

// bootClock is the continuity.Source of one process. Unlike the clock of its loops, it is as exact as real hardware.
type bootClock struct {
	sim        *simulation
	offset     time.Duration
	generation uint64
}

func (c *bootClock) ReadBootTime() time.Duration { return c.sim.scheduler.Now() + c.offset }
func (c *bootClock) ReadGeneration() uint64      { return c.generation }

// restoreKind is what shows that a machine has been restored.
type restoreKind string

const (
	clockJumps        restoreKind = "its clock jumps to the present"
	clockContinues    restoreKind = "its clock continues from the snapshot"
	generationChanges restoreKind = "its generation changes"
)

var restoreKinds = []restoreKind{clockJumps, clockContinues, generationChanges}

// snapshotReached is the panic that ends a repetition.
type snapshotReached struct{}

// snapshotMemory returns a function that kills the node of m and resumes its present process on its present disk.
func (s *simulation) snapshotMemory(m *machine) (restore func(restoreKind)) {
	if s.snapshotCount++; s.snapshotCount == s.finalSnapshot {
		panic(snapshotReached{})
	}
	number := s.snapshotCount
	return func(kind restoreKind) {
		s.logf("%s is restored with its memory, and %s", m.address, kind)
		s.coverage["restore with memory: "+string(kind)]++
		m.endpoint.kill(true)
		s.adoptMachine(m, s.repeatUntilSnapshot(number), kind)
	}
}

func (s *simulation) repeatUntilSnapshot(number int) (repetition *simulation) {
	repetition = newSimulation(s.seed, nil)
	repetition.finalSnapshot = number
	defer func() {
		if cause := recover(); cause != (snapshotReached{}) {
			panic(cause)
		}
	}()
	_ = repetition.runScript(s.script) // It does not return.
	return nil
}

// adoptMachine replaces the process and the disk of m with those in repetition.
func (s *simulation) adoptMachine(m *machine, repetition *simulation, kind restoreKind) {
	saved, timers := repetition.findMachine(m.address), repetition.scheduler
	for _, e := range repetition.network.endpoints {
		e.isDead = e != saved.endpoint
	}
	lostTime, process := s.scheduler.Now()-timers.Now(), saved.endpoint
	if kind != clockJumps {
		saved.bootClock.offset -= lostTime
	}
	if kind == generationChanges {
		saved.bootClock.generation++
	}
	// The loops' clock stops during a suspension.
	process.clockOffset -= time.Duration(float64(lostTime)*process.clockRate) - time.Microsecond
	saved.sim, saved.bootClock.sim, process.network = s, s, s.network
	s.network.endpoints[slices.Index(s.network.endpoints, m.endpoint)] = process
	m.disk, m.marker, m.commitMarker, m.bootClock, m.monitor = saved.disk, saved.marker, saved.commitMarker, saved.bootClock, saved.monitor
	m.endpoint, m.loops, m.node = process, saved.loops, saved.node
	// The process logs through repetition, whose faults never end.
	repetition.scheduler, repetition.coverage, repetition.logOutput = s.scheduler, s.coverage, s.logOutput
	processes := append(slices.Clone(saved.loops), process.process)
	for _, p := range processes {
		p.moveTo(s.scheduler)
	}
	hungSyncs := saved.hungSyncs
	saved.degradation = degradation{}
	for _, schedule := range hungSyncs {
		schedule()
	}
	for _, p := range processes {
		p.resume()
	}
}

// restoreMemory snapshots a node, lets it commit while a second node is isolated, and then restores it beside that node.
// The restore takes long enough for a clock to show it, unless the generation does.
func (s *simulation) restoreMemory(m *machine) func() {
	random := s.scheduler.Rand()
	lagging, kind := drawOne(random, s.machines), drawOne(random, restoreKinds)
	// Each snapshot doubles the duration of the later restores. A restored shutdown would end the process, which no fault then restarts.
	if s.script == nil || s.snapshotCount == 2 || lagging == m || m.endpoint.isDead || m.endpoint.isStopping || !s.detectRepair() {
		return nil
	}
	interruptions := m.monitor.Observe().Interruptions
	restore, process := s.snapshotMemory(m), m.endpoint
	defer s.isolateMachines(lagging)()
	s.scheduler.Advance(drawDuration(random, 4*time.Second>>random.IntN(3)))
	if m.endpoint != process || !s.crashForLoss(m) {
		return nil
	}
	if kind != generationChanges {
		s.scheduler.Advance(continuity.MaxGap + 500*time.Millisecond)
	}
	if kind == clockContinues && !s.isClockKnownToAll(m) {
		kind = clockJumps
	}
	restore(kind)
	s.delayRepairUntilReported(m, m.endpoint, interruptions)
	undo := s.isolateMachines(m, lagging)
	s.scheduler.Advance(3 * s.settings.reportInterval)
	return undo
}

// delayRepairUntilReported keeps detectRepair from reading a report that the restored process of m has made before its interruption.
func (s *simulation) delayRepairUntilReported(m *machine, process *endpoint, earlier continuity.Interruptions) {
	s.isRestoreUnreported = true
	isInterrupted := m.endpoint != process || m.monitor.Observe().Interruptions != earlier
	s.scheduler.After(3*s.settings.reportInterval, func() {
		if s.isRestoreUnreported = false; !isInterrupted {
			s.delayRepairUntilReported(m, process, earlier)
		}
	})
}

// isClockKnownToAll reports whether the process of each other machine could show the process of m that it has lost time.
func (s *simulation) isClockKnownToAll(m *machine) bool {
	own := new(wire.RaftMessage)
	m.monitor.Stamp(own, continuity.Observation{})
	return !slices.ContainsFunc(s.machines, func(other *machine) bool {
		message := &wire.RaftMessage{To: uint64(s.findNode(m).GetId())}
		other.monitor.Stamp(message, continuity.Observation{})
		return other != m && !other.isLost && (other.endpoint.isDead || message.RecipientProcessId != own.SenderProcessId)
	})
}
