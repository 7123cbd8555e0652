// Package health decides which nodes are too slow to lead, or cannot serve at all.
//
// A node measures what a request to it would wait for: its event loops, the syncs of its log, and the
// round trips to its peers. It is slow if its sustained delay far exceeds the peak delay of the median
// leader among its peers, so a load that delays all leaders makes none slow.
// A stalled node cannot report, so each node also judges its peers by their round trips.
// A node is blocked while a replica or a sync makes no progress, or while it lacks one of its Dependencies.
// See journal/slow-nodes.md and journal/leadership-stability.md.
//
// The package performs no I/O, and is deterministic under eventloop.Scheduler.
package health

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// bulkLoadDelay is what a node in working order may have during a bulk load, in which the nodes stall
	// in turn as they allocate and collect memory.
	bulkLoadDelay = 500 * time.Millisecond
	// A node whose CPUs sustain saturationDelay has no capacity for more leaderships. For saturationTicks it
	// reports saturatedPeak, against which only a node that has stopped is slow.
	saturationDelay = 50 * time.Millisecond
	saturationTicks = minCooldownTicks
	saturatedPeak   = time.Second
)

// Config holds the dependencies of a Monitor.
type Config struct {
	NodeID    uint32
	Loop      eventloop.Loop
	Interval  time.Duration // The period of Tick.
	SendProbe func(nodeID uint32, probe *wire.HealthProbe)
	Logger    *slog.Logger
	Sender    rpc.BacklogCounter // It may be nil.
	// GetDiskSpace returns what the probes report of the local node. It may be nil.
	GetDiskSpace func() *wire.DiskSpace
	// LockMemoryLimit is wire.HealthProbe.LockMemoryLimit.
	LockMemoryLimit int64
	Dependencies
}

// Monitor assesses one node and its peers. Its methods run on Config.Loop, unless they state otherwise.
type Monitor struct {
	config             Config
	runID              uint64 // Random, and 0 before the first probe.
	meters             []*LoopMeter
	peers              []*peer
	distances          distanceWindow
	tracker            conditionTracker
	saturatedUntil     time.Duration
	ticksWithoutOracle int
	lostResponseTicks  int
	storageStallTicks  int
	linkLoad           linkLoad

	// As of the last tick.
	readings             [signalCount]reading
	isWriting, isLeading bool
	lacksOracle          bool
	hasRoundTrip         bool // Since the start.

	assessment atomic.Pointer[assessment]
}

// assessment is the immutable result of one tick.
type assessment struct {
	own                  *wire.NodeHealth
	conditions           map[uint32]wire.HealthCondition // By node ID.
	roundTrips           map[uint32]time.Duration        // By the node ID of each reachable peer.
	diskSpaces           map[uint32]*wire.DiskSpace      // By the node ID of each peer that has answered within windowLength ticks.
	leastDiskSpace       *wire.DiskSpace
	leastLockMemoryLimit int64          // 0 if no peer has reported one.
	silentTicks          map[uint32]int // By the node ID of each unreachable peer.
	peersWithoutOracle   []uint32
	isStorageHung        bool
}

// nodeDelays holds the delays of one node by cause.
type nodeDelays struct {
	cpu, disk, network, queueing summary
	allowance                    time.Duration // bulkLoadDelay or 0.
}

// getReading includes the delays that come from the load in the peak alone.
func (d nodeDelays) getReading() reading {
	own := d.merge()
	return reading{sustained: own.sustained, peak: max(own.peak, d.queueing.peak, d.allowance), allowance: d.allowance, cause: d.findCause()}
}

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
	m := &Monitor{config: config, lacksOracle: config.IsOracleReachable != nil}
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

// GetRoundTrip returns the latest round trip to a reachable peer, and 0 for any other nodeID. It may be called from any goroutine.
func (m *Monitor) GetRoundTrip(nodeID uint32) time.Duration {
	return m.assessment.Load().roundTrips[nodeID]
}

// GetPeerDiskSpace returns the immutable report of a peer that has answered recently, and nil for any other nodeID.
// It may be called from any goroutine.
func (m *Monitor) GetPeerDiskSpace(nodeID uint32) *wire.DiskSpace {
	return m.assessment.Load().diskSpaces[nodeID]
}

// GetLeastPeerDiskSpace returns the result of GetPeerDiskSpace with the fewest free bytes, or nil. It omits exhausted disks, whose
// shards admit no prewrite or continue without them. It may be called from any goroutine.
func (m *Monitor) GetLeastPeerDiskSpace() *wire.DiskSpace { return m.assessment.Load().leastDiskSpace }

// GetLeastPeerLockMemoryLimit returns the lowest Config.LockMemoryLimit that a peer has reported, or math.MaxInt64. It includes
// the peers that are down, which will apply the same entries. It may be called from any goroutine.
func (m *Monitor) GetLeastPeerLockMemoryLimit() int64 {
	return cmp.Or(m.assessment.Load().leastLockMemoryLimit, math.MaxInt64)
}

// GetSilentTicks returns the ticks since an unreachable peer last answered, and 0 for any other nodeID. It may be called from any goroutine.
func (m *Monitor) GetSilentTicks(nodeID uint32) int { return m.assessment.Load().silentTicks[nodeID] }

// GetHealth describes the local node. It may be called from any goroutine, and its result is immutable.
func (m *Monitor) GetHealth() *wire.NodeHealth { return m.assessment.Load().own }

// Tick updates the conditions and probes the peers.
func (m *Monitor) Tick() {
	now := m.config.Loop.Now()
	m.updateReadings(now)
	m.trackOracle()
	m.trackLostResponses()
	m.trackLinkLoad()
	reportAgeTicks := m.countReportAgeTicks(now)
	next := &assessment{own: m.assessLocalNode(reportAgeTicks), conditions: make(map[uint32]wire.HealthCondition, len(m.peers)+1)}
	next.conditions[m.config.NodeID], next.roundTrips = next.own.Condition, make(map[uint32]time.Duration, len(m.peers))
	next.diskSpaces = make(map[uint32]*wire.DiskSpace, len(m.peers))
	next.silentTicks = map[uint32]int{}
	for _, p := range m.peers {
		p.tracker.recordTick(m.findPeerExcess(p, now), reportAgeTicks)
		next.conditions[p.nodeID] = max(p.tracker.getCondition(), p.report.GetCondition())
		if p.isReachable() {
			next.roundTrips[p.nodeID] = p.latestRoundTrip
		} else {
			next.silentTicks[p.nodeID] = p.unansweredTicks
		}
		if p.unansweredTicks <= windowLength {
			space := p.report.GetDisk()
			next.diskSpaces[p.nodeID] = space
			if diskspace.GetLevel(space) < diskspace.Exhausted && diskspace.GetFreeBytes(space) < diskspace.GetFreeBytes(next.leastDiskSpace) {
				next.leastDiskSpace = space
			}
		}
		if limit := p.report.GetLockMemoryLimit(); limit > 0 {
			next.leastLockMemoryLimit = min(cmp.Or(next.leastLockMemoryLimit, limit), limit)
		}
		if p.report.GetLacksOracle() {
			next.peersWithoutOracle = append(next.peersWithoutOracle, p.nodeID)
		}
	}
	next.isStorageHung = m.trackStorageStall()
	m.assessment.Store(next)
	// At a fixed phase, the probes would meet a periodic stall either always or never.
	m.config.Loop.After(time.Duration(m.config.Loop.Rand().Int64N(int64(m.config.Interval))), m.sendProbes)
}

func (m *Monitor) sendProbes() {
	probe := m.makeProbe(m.config.Loop.Now())
	for _, p := range m.peers {
		p.unansweredTicks++
		m.sendProbe(p.nodeID, probe)
	}
}

func (m *Monitor) updateReadings(now time.Duration) {
	short, long := m.collectDelays(shortTerm, now), m.collectDelays(longTerm, now)
	m.isWriting, m.isLeading = short.disk.peak > 0, slices.ContainsFunc(m.meters, (*LoopMeter).isLeading)
	m.distances.recordTick(m.peers)
	roundTrips := m.distances.summarize()
	// On a busy node, round trips measure the backlog, which moves from node to node.
	if short.merge().merge(short.queueing).sustained > minExcessDelay {
		roundTrips.peak = max(roundTrips.peak, short.getReading().peak)
	}
	m.readings = [signalCount]reading{
		currentStalls:   short.getReading(),
		recurringStalls: long.getReading(),
		distance:        {roundTrips.sustained, max(roundTrips.peak, long.allowance), long.allowance, wire.DelayCause_DELAY_NETWORK},
	}
	if current := m.readings[currentStalls]; current.sustained > saturationDelay && current.cause == wire.DelayCause_DELAY_CPU {
		m.saturatedUntil = now + saturationTicks*m.config.Interval
	}
	// Until its first round trip, a node knows only a part of its delay, which is no reference for its peers.
	m.hasRoundTrip = m.hasRoundTrip || short.network.peak > 0
	if now < m.saturatedUntil || !m.hasRoundTrip {
		for s := range m.readings {
			m.readings[s].peak = max(m.readings[s].peak, saturatedPeak)
		}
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

func (m *Monitor) assessLocalNode(reportAgeTicks int) *wire.NodeHealth {
	current, intermittent, previous := m.findExcess(currentStalls), cmp.Or(m.findExcess(recurringStalls), m.findExcess(distance)), m.GetHealth()
	m.tracker.recordTick(getDelay(current), reportAgeTicks)
	blockage := m.findBlockage()
	if intermittent != nil || blockage != nil {
		m.tracker.restartCooldown()
	}
	if blockage != nil {
		if blockage.Condition = wire.HealthCondition_HEALTH_BLOCKED; previous.Condition != blockage.Condition {
			m.config.Logger.Error("this node is blocked, and transfers its leaderships", "cause", GetCauseName(blockage.Cause), "detail", blockage.Detail)
		}
		return blockage
	}
	condition, wasNormal := m.tracker.getCondition(), previous.Condition == wire.HealthCondition_HEALTH_NORMAL
	if condition == wire.HealthCondition_HEALTH_NORMAL {
		if !wasNormal {
			m.config.Logger.Info("this node is no longer slow or blocked, and accepts leaderships")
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
