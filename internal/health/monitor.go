// Package health decides which nodes are too slow to lead.
//
// A node measures what a request to it would wait for: its event loops, the syncs of its log, and the
// round trips to its peers, which are the nodes that share a group with it. It is slow if its sustained
// delay far exceeds the peak delay of its median peer, so a load that delays all nodes makes none slow.
// A stalled node cannot report, so each node also judges its peers by their round trips.
// See journal/slow-nodes.md.
//
// The package performs no I/O, and is deterministic under eventloop.Scheduler.
package health

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
)

const (
	// speedFactor is the ratio of delays that machines in working order may have.
	speedFactor = 2
	// minExcessDelay is about what a leadership transfer costs the requests that meet it.
	minExcessDelay = 20 * time.Millisecond
	// bulkLoadDelay is what a node in working order may have during a bulk load, in which the nodes stall
	// in turn as they allocate and collect memory.
	bulkLoadDelay = 500 * time.Millisecond
)

func isExcessive(delay, reference time.Duration) bool {
	return delay > speedFactor*reference+minExcessDelay
}

// Config holds the dependencies of a Monitor.
type Config struct {
	NodeID    uint32
	Loop      eventloop.Loop
	Interval  time.Duration // The period of Tick.
	SendProbe func(nodeID uint32, probe *wire.HealthProbe)
	Logger    *slog.Logger
}

// Monitor assesses one node and its peers. Its methods run on Config.Loop, unless they state otherwise.
type Monitor struct {
	config   Config
	runID    uint64 // Random, and 0 before the first probe.
	meters   []*LoopMeter
	peers    []*peer
	delays   [timescaleCount]nodeDelays // As of the last tick.
	distance time.Duration              // As of the last tick.
	tracker  conditionTracker

	assessment atomic.Pointer[assessment]
}

// assessment is the immutable result of one tick.
type assessment struct {
	own        *wire.NodeHealth
	conditions map[uint32]wire.HealthCondition // By node ID.
}

// nodeDelays holds the delays of one node by cause.
type nodeDelays struct {
	cpu, disk, network, queueing summary
	allowance                    time.Duration // bulkLoadDelay or 0.
}

// getPeak includes the delays that come from the load.
func (d nodeDelays) getPeak() time.Duration { return max(d.merge().peak, d.queueing.peak, d.allowance) }

// merge combines the delays for which the node is responsible.
func (d nodeDelays) merge() summary { return d.cpu.merge(d.disk).merge(d.network) }

// isCausedByCPU reports whether a late loop explains delay. It also prolongs the measured syncs and round
// trips, while the timer may sample only a fraction of it.
func (d nodeDelays) isCausedByCPU(delay time.Duration) bool { return d.cpu.peak >= delay/4 }

// findCause attributes the sustained delay.
func (d nodeDelays) findCause() wire.DelayCause {
	switch delay := d.merge().sustained; {
	case d.isCausedByCPU(delay):
		return wire.DelayCause_DELAY_CPU
	case d.disk.sustained == delay:
		return wire.DelayCause_DELAY_DISK
	}
	return wire.DelayCause_DELAY_NETWORK
}

// NewMonitor returns a monitor without peers.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{config: config}
	m.assessment.Store(&assessment{own: new(wire.NodeHealth)})
	return m
}

// AddLoop returns the meter of one of the node's loops. It is called before the loops use the monitor.
func (m *Monitor) AddLoop(loop eventloop.Loop) *LoopMeter {
	empty := newHistory(m.config.Interval)
	meter := &LoopMeter{loop: loop, ticks: empty, syncs: empty, queueing: empty, bulkLoads: empty}
	m.meters = append(m.meters, meter)
	return meter
}

// GetCondition returns the condition of the local node or of a peer, and HEALTH_NORMAL for any other
// nodeID. It may be called from any goroutine.
func (m *Monitor) GetCondition(nodeID uint32) wire.HealthCondition {
	return m.assessment.Load().conditions[nodeID]
}

// GetHealth describes the local node. It may be called from any goroutine, and its result is immutable.
func (m *Monitor) GetHealth() *wire.NodeHealth { return m.assessment.Load().own }

// Tick updates the conditions and probes the peers.
func (m *Monitor) Tick() {
	now := m.config.Loop.Now()
	for scale := range timescaleCount {
		m.delays[scale] = m.collectDelays(scale, now)
	}
	m.distance = m.computeDistance()
	next := &assessment{own: m.assessLocalNode(), conditions: make(map[uint32]wire.HealthCondition, len(m.peers)+1)}
	next.conditions[m.config.NodeID] = next.own.Condition
	// The local node's own delays are part of each round trip.
	reference := m.delays[shortTerm].getPeak()
	for _, p := range m.peers {
		p.tracker.recordTick(isExcessive(p.getDelay(now), reference))
		next.conditions[p.nodeID] = max(p.tracker.getCondition(), p.report.GetCondition())
	}
	m.assessment.Store(next)
	// At a fixed phase, the probes would meet a periodic stall either always or never.
	m.config.Loop.After(time.Duration(m.config.Loop.Rand().Int64N(int64(m.config.Interval))), m.sendProbes)
}

func (m *Monitor) sendProbes() {
	probe := m.makeProbe(m.config.Loop.Now())
	for _, p := range m.peers {
		p.unansweredTicks++
		m.config.SendProbe(p.nodeID, probe)
	}
}

func (m *Monitor) collectDelays(scale timescale, now time.Duration) (delays nodeDelays) {
	for _, meter := range m.meters {
		loop := meter.getDelays(scale)
		delays.cpu, delays.disk, delays.queueing = delays.cpu.merge(loop.cpu), delays.disk.merge(loop.disk), delays.queueing.merge(loop.queueing)
		delays.allowance = max(delays.allowance, loop.allowance)
	}
	var sustained, brief, peaks []time.Duration
	for _, p := range m.peers {
		if roundTrips := p.roundTrips[scale].summarize(now); roundTrips.peak > 0 {
			sustained, brief, peaks = append(sustained, roundTrips.sustained), append(brief, roundTrips.brief), append(peaks, roundTrips.peak)
		}
	}
	delays.network = summary{computeLowerMedian(sustained), computeLowerMedian(brief), computeLowerMedian(peaks)}
	// Brief stalls of most links are as many separate events, unless one late loop caused them all.
	if scale == shortTerm && !delays.isCausedByCPU(delays.network.brief) {
		delays.network.sustained = delays.network.brief
	}
	return delays
}

// getPeerDelay returns the peak delay of the median peer among those with a recent response. An idle
// peer says nothing about the speed of a disk, so it counts only if all are idle.
func (m *Monitor) getPeerDelay(scale timescale) (delay time.Duration, isKnown bool) {
	var all, writing []time.Duration
	for _, p := range m.peers {
		if p.report == nil || p.unansweredTicks > windowLength {
			continue
		}
		if all = append(all, p.getReportedPeak(scale)); p.report.IsWriting {
			writing = append(writing, p.getReportedPeak(scale))
		}
	}
	if len(writing) > 0 {
		return computeLowerMedian(writing), true
	}
	return computeLowerMedian(all), len(all) > 0
}

// findExcessDelay describes the local node's delay in a window, or returns nil if it is not excessive.
func (m *Monitor) findExcessDelay(scale timescale) *wire.NodeHealth {
	delay := m.delays[scale].merge().sustained
	peerDelay, isKnown := m.getPeerDelay(scale)
	if !isKnown || !isExcessive(delay, max(peerDelay, m.delays[scale].allowance)) {
		return nil
	}
	return &wire.NodeHealth{Cause: m.delays[scale].findCause(), DelayUs: uint64(delay.Microseconds()), PeerDelayUs: uint64(peerDelay.Microseconds())}
}

func (m *Monitor) assessLocalNode() *wire.NodeHealth {
	current, intermittent, previous := m.findExcessDelay(shortTerm), cmp.Or(m.findExcessDelay(longTerm), m.findExcessDistance()), m.GetHealth()
	m.tracker.recordTick(current != nil)
	if intermittent != nil {
		m.tracker.restartCooldown()
	}
	condition, wasNormal := m.tracker.getCondition(), previous.Condition == wire.HealthCondition_HEALTH_NORMAL
	if condition == wire.HealthCondition_HEALTH_NORMAL {
		if !wasNormal {
			m.config.Logger.Info("this node is no longer slow, and accepts leaderships")
		}
		return new(wire.NodeHealth)
	}
	health := cmp.Or(current, intermittent, previous).CloneVT()
	if health.Condition = condition; wasNormal {
		m.config.Logger.Warn("this node is slow, and transfers its leaderships", "cause", GetCauseName(health.Cause),
			"delay", roundDelay(health.DelayUs), "peer_delay", roundDelay(health.PeerDelayUs))
	}
	return health
}
