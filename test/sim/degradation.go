package sim

import (
	"time"

	"github.com/primakv/primakv/internal/engine"
)

// This file holds the faults that slow a node down, or cut one link, without stopping anything.

// minRetransmissionTimeout is that of Linux.
const minRetransmissionTimeout = 200 * time.Millisecond

// degradation is the state of these faults on one machine.
type degradation struct {
	syncDelay, flushDelay time.Duration
	// hungSyncs holds the completions of the syncs that started while hangCount was positive.
	hungSyncs []func()
	hangCount int
}

func (s *simulation) delaySyncs(target *machine) func() {
	target.syncDelay = 300 * time.Millisecond
	return func() { target.syncDelay = 0 }
}

func (s *simulation) hangSyncs(target *machine) func() {
	target.hangCount++
	return func() {
		if target.hangCount--; target.hangCount == 0 {
			for _, complete := range target.hungSyncs {
				complete()
			}
			target.hungSyncs = nil
		}
	}
}

func (m *machine) scheduleSync(complete func()) {
	process := m.endpoint
	schedule := func() {
		process.schedule(m.syncDelay+drawDuration(process.Rand(), m.sim.settings.syncLatency), complete)
	}
	if m.hangCount > 0 {
		m.hungSyncs = append(m.hungSyncs, schedule)
	} else {
		schedule()
	}
}

// delayedEngine delays the end of the background work that flushes it by the flushDelay of its machine.
type delayedEngine struct {
	*engine.Memory
	machine *machine
}

func (e delayedEngine) Flush() {
	e.Memory.Flush()
	for _, loop := range e.machine.loops {
		loop.blockedTime += e.machine.flushDelay
	}
}

// throttleNode returns a fault that lets the node run for runTime of every period.
func throttleNode(runTime, period time.Duration) func(*simulation, *machine) func() {
	return func(s *simulation, target *machine) func() {
		throttled, isActive := target.endpoint, true
		var pause func()
		pause = func() {
			if isActive {
				throttled.isPaused = true
				s.scheduler.After(period-runTime, throttled.resume)
				s.scheduler.After(period, pause)
			}
		}
		pause()
		return func() { isActive = false }
	}
}

func (s *simulation) losePackets(target *machine) func() {
	s.network.packetLoss = packetLoss{address: target.address, probability: 0.1, stalledUntil: map[link]time.Duration{}}
	return func() { s.network.packetLoss = packetLoss{} }
}

// packetLoss models lost packets on the TCP connections of one address. A retransmission delays its
// frame, and the later ones on the same link.
type packetLoss struct {
	address      string
	probability  float64
	stalledUntil map[link]time.Duration
}

// drawRetransmissionDelay returns the extra delay of a frame that is sent on route now.
func (n *network) drawRetransmissionDelay(route link) time.Duration {
	loss, random, now := &n.packetLoss, n.scheduler.Rand(), n.scheduler.Now()
	if route.from != loss.address && route.to != loss.address {
		return 0
	}
	if loss.stalledUntil[route] <= now && random.Float64() < loss.probability {
		// A fast retransmission takes about two round trips. If it or its acknowledgement is lost, timeouts follow.
		stall := 2 * n.latency
		for timeout := minRetransmissionTimeout; random.Float64() < 2*loss.probability && timeout < 2*time.Second; timeout *= 2 {
			stall += timeout
		}
		loss.stalledUntil[route] = now + stall
	}
	return max(0, loss.stalledUntil[route]-now)
}

// blockLink cuts both directions between target and one other node, which probably leads a group.
func (s *simulation) blockLink(target *machine) func() { return s.cutBetween(target, s.drawTarget()) }

func (s *simulation) cutBetween(a, b *machine) func() {
	isEnd := func(index int) bool {
		return s.network.endpoints[index] == a.endpoint || s.network.endpoints[index] == b.endpoint
	}
	return s.cutLinks(func(from, to int) bool { return isEnd(from) && isEnd(to) })
}
