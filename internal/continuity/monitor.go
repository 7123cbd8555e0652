// Package continuity detects that a process has not run continuously, and so may have been restored from a snapshot
// of its machine's memory. Such a process has forgotten what it promised after the snapshot.
//
// A restore either moves the machine's clock to the present, which the process sees as a pause, or continues it from
// the snapshot, which its peers see as lost time. A hypervisor may also announce it with a new generation. Each of
// these is an interruption. None proves a rollback, so the only permitted reaction is to withdraw trust.
//
// A [Monitor] reads only its [Source], so it is deterministic in a simulation.
package continuity

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// MaxGap is the length of a pause that is an interruption. It also bounds the tolerance for lost time.
	MaxGap = 2 * time.Second
	// The time that a clock may lose against a peer's is minLostTimeTolerance, plus 1/driftDivisor of the time since their last
	// contact. The kernel corrects a clock's frequency by at most 1/2000, and a faster correction only costs a catch-up.
	minLostTimeTolerance = 100 * time.Millisecond
	driftDivisor         = 100
	// observationResolution keeps concurrent observers from writing one cache line at each call.
	observationResolution = 10 * time.Millisecond
	// maxOtherProcessCount bounds the memory for a node that keeps restarting. Only that many other processes of the node,
	// all named since the last report of a process, can evict its bound.
	maxOtherProcessCount = 64
)

// Source is what a machine shows of its own continuity. Its methods may be called from any goroutine.
type Source interface {
	// ReadBootTime returns a monotonic time that includes suspensions.
	ReadBootTime() time.Duration
	// ReadGeneration returns a value that changes when the hypervisor restores the machine, or a constant.
	ReadGeneration() uint64
}

// Monitor counts the interruptions of one process. Its methods may be called from any goroutine. Observe must be called
// several times per MaxGap.
type Monitor struct {
	source    Source
	logger    *slog.Logger
	processID uint32 // Not 0. It tells this process's clock from that of the node's other processes.

	mutex sync.Mutex // Serializes the writers of run and peers.
	run   atomic.Pointer[run]
	// observedAt is the boot time of a recent observation. Invariant: run counts each pause before it.
	observedAt atomic.Int64
	peers      atomic.Pointer[map[uint32]*peerClock] // By node ID. Each map is immutable.
}

// run is an immutable description of the time since the last interruption.
type run struct {
	Interruptions
	generation uint64
	lostTime   time.Duration // Added to the boot time, so that no loss counts twice.
}

// Interruptions counts events since the start of the process.
type Interruptions struct {
	Count int
	// RestoreCount is the part of Count that a pause of the process alone cannot explain.
	RestoreCount int
}

// Observation is the state of a process at one instant.
type Observation struct {
	Interruptions
	Time     time.Duration // On the clock that the process shows to its peers.
	bootTime time.Duration
}

// contact pairs the time at which a peer's process sent a message with a local boot time after its receipt. It is immutable.
type contact struct {
	processID          uint32
	sentAt, receivedAt time.Duration
}

// peerClock is what a process knows of the clock of another node.
type peerClock struct {
	contact atomic.Pointer[contact] // nil until the first message of that node.
	mutex   sync.Mutex              // Guards otherContacts, and each change of the process of contact.
	// otherContacts has the bounds that third nodes have sent, and former values of contact: one per process, the latest update last.
	// Without its bound, a process could lose any time before its next message. Process IDs have no order, and reports and
	// messages may be outdated, so no process replaces the bound of another.
	otherContacts []contact
}

// getMinPeerTime returns a time that the peer's clock has reached at the boot time now, unless it has gone back or
// lost more than the tolerance. The delay of a message only lowers the result, so no delay interrupts a process.
func (c *contact) getMinPeerTime(now time.Duration) time.Duration {
	elapsed := now - c.receivedAt
	return c.sentAt + max(0, elapsed-min(minLostTimeTolerance+elapsed/driftDivisor, MaxGap))
}

// NewMonitor returns the monitor of a process that has just started.
func NewMonitor(source Source, logger *slog.Logger) *Monitor {
	now := source.ReadBootTime()
	m := &Monitor{source: source, logger: logger, processID: uint32(now) | 1}
	m.run.Store(&run{generation: source.ReadGeneration()})
	m.observedAt.Store(int64(now))
	m.peers.Store(&map[uint32]*peerClock{})
	return m
}

// Observe detects a pause or a new generation. Its result counts each one that ended before the call.
func (m *Monitor) Observe() Observation {
	now := m.source.ReadBootTime()
	previous := m.observedAt.Load()
	if gap := now - time.Duration(previous); gap >= MaxGap || m.source.ReadGeneration() != m.run.Load().generation {
		m.recordLocalInterruption(now)
	} else if gap >= observationResolution {
		m.observedAt.CompareAndSwap(previous, int64(now))
	}
	current := m.run.Load()
	return Observation{current.Interruptions, now + current.lostTime, now}
}

// recordLocalInterruption does nothing if another goroutine has recorded the same one.
func (m *Monitor) recordLocalInterruption(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next, generation, gap := *m.run.Load(), m.source.ReadGeneration(), now-time.Duration(m.observedAt.Load())
	switch {
	case generation != next.generation:
		next.generation = generation
		next.RestoreCount++
		m.startRun(next, "its virtual machine has a new generation")
	case gap >= MaxGap:
		m.startRun(next, "it did not run for "+gap.Round(time.Millisecond).String())
	}
	if gap >= MaxGap {
		m.observedAt.Store(int64(now))
	}
}

func (m *Monitor) startRun(next run, cause string) {
	next.Count++
	m.run.Store(&next)
	m.logger.Warn("this node was interrupted; its replicas count toward a majority again once they have caught up", "cause", cause)
}

// Stamp tells the recipient of message which time its clock must have reached. observed is any earlier result of m.
// Appends and their responses, which are most of the traffic, omit the sender's own time.
func (m *Monitor) Stamp(message *wire.RaftMessage, observed Observation) {
	if message.Type != wire.RaftMessageType_RAFT_APPEND && message.Type != wire.RaftMessageType_RAFT_APPEND_RESPONSE {
		message.SenderProcessId, message.SenderTimeMs = m.processID, uint64(observed.Time.Milliseconds())
	}
	if last := m.findContact(keyspace.GetNodeID(message.To)); last != nil {
		message.RecipientProcessId, message.MinRecipientTimeMs = last.processID, uint64(last.getMinPeerTime(observed.bootTime).Milliseconds())
	}
}

// AddPeerClock tells the recipient of message which time the clock of the third node nodeID must have reached.
func (m *Monitor) AddPeerClock(message *wire.RaftMessage, nodeID uint32, observed Observation) {
	if last := m.findContact(nodeID); last != nil {
		message.PeerClocks = append(message.PeerClocks,
			&wire.PeerClock{NodeId: nodeID, ProcessId: last.processID, MinTimeMs: uint64(last.getMinPeerTime(observed.bootTime).Milliseconds())})
	}
}

// findContact returns nil if no message of the node nodeID has arrived.
func (m *Monitor) findContact(nodeID uint32) *contact {
	if peer := (*m.peers.Load())[nodeID]; peer != nil {
		return peer.contact.Load()
	}
	return nil
}

// Receive compares the clocks in message with observed, which must follow its receipt. It returns the successor of observed.
func (m *Monitor) Receive(message *wire.RaftMessage, observed Observation) Observation {
	if minTime := time.Duration(message.MinRecipientTimeMs) * time.Millisecond; message.RecipientProcessId == m.processID && observed.Time < minTime {
		m.recordLostTime(minTime)
		observed = m.Observe()
	}
	if message.SenderProcessId != 0 {
		m.getPeer(keyspace.GetNodeID(message.From)).recordContact(contact{message.SenderProcessId, time.Duration(message.SenderTimeMs) * time.Millisecond, observed.bootTime})
	}
	for _, clock := range message.PeerClocks {
		if last := m.findContact(clock.NodeId); last == nil || last.processID != clock.ProcessId {
			m.getPeer(clock.NodeId).recordReport(contact{clock.ProcessId, time.Duration(clock.MinTimeMs) * time.Millisecond, observed.bootTime})
		}
	}
	return observed
}

// recordLostTime sets the clock to at least what a peer expects, unless it has reached minTime.
func (m *Monitor) recordLostTime(minTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next, now := *m.run.Load(), m.source.ReadBootTime()
	if now+next.lostTime < minTime {
		next.lostTime = minTime + MaxGap - now
		next.RestoreCount++
		m.startRun(next, "its clock has lost time against that of a peer")
	}
}

// RecordRollback counts an interruption of which the caller has proof: a peer has a message that the process has forgotten.
func (m *Monitor) RecordRollback() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	next := *m.run.Load()
	next.RestoreCount++
	m.startRun(next, "it has forgotten messages that it sent to a peer, as after the restore of a snapshot")
}

// recordContact takes the clock in a message from the node itself.
func (p *peerClock) recordContact(latest contact) {
	if last := p.contact.Load(); last != nil && last.processID == latest.processID {
		if latest.supersedes(last) {
			p.contact.CompareAndSwap(last, new(latest))
		}
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := p.contact.Load(); last != nil {
		p.mergeOtherContact(*last)
	}
	p.contact.Store(new(p.mergeOtherContact(latest)))
}

// recordReport takes the bound that a third node has sent.
func (p *peerClock) recordReport(reported contact) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mergeOtherContact(reported)
}

// mergeOtherContact requires p.mutex. It returns the resulting bound for the process of latest.
func (p *peerClock) mergeOtherContact(latest contact) contact {
	if index := slices.IndexFunc(p.otherContacts, func(other contact) bool { return other.processID == latest.processID }); index >= 0 {
		if !latest.supersedes(&p.otherContacts[index]) {
			latest = p.otherContacts[index]
		}
		p.otherContacts = slices.Delete(p.otherContacts, index, index+1)
	} else if len(p.otherContacts) == maxOtherProcessCount {
		p.otherContacts = slices.Delete(p.otherContacts, 0, 1)
	}
	p.otherContacts = append(p.otherContacts, latest)
	return latest
}

// supersedes compares two contacts with one process. It is false while c would show lost time, until the peer has learned of that.
func (c *contact) supersedes(other *contact) bool {
	return c.sentAt >= other.getMinPeerTime(c.receivedAt)+observationResolution
}

// getPeer adds the node nodeID if it is unknown.
func (m *Monitor) getPeer(nodeID uint32) *peerClock {
	if peer := (*m.peers.Load())[nodeID]; peer != nil {
		return peer
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peers := maps.Clone(*m.peers.Load())
	if peers[nodeID] == nil {
		peers[nodeID] = &peerClock{}
		m.peers.Store(&peers)
	}
	return peers[nodeID]
}
