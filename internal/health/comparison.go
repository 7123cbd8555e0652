package health

import (
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// signal is a delay by which nodes are compared.
type signal int

const (
	currentStalls   signal = iota // The longest delays in the short-term window.
	recurringStalls               // The same in the long-term window.
	// distance is the median round trip. A transaction waits for the slowest of several leaders, twice, so a few
	// milliseconds in every round trip of one leader set the latency of the cluster.
	distance
	signalCount
)

const (
	// speedFactor is the ratio of delays that machines in working order may have.
	speedFactor = 2
	// minExcessDelay is about what a leadership transfer costs the requests that meet it.
	minExcessDelay = 20 * time.Millisecond
	// minExcessDistance is too little to notice beside the two syncs of a commit.
	minExcessDistance = time.Millisecond
)

var margins = [signalCount]time.Duration{currentStalls: minExcessDelay, recurringStalls: minExcessDelay, distance: minExcessDistance}

// reading is the value of a signal on the local node.
type reading struct {
	sustained time.Duration // The node is judged by it.
	peak      time.Duration // Other nodes are judged against it.
	allowance time.Duration // The lowest reference for sustained.
	cause     wire.DelayCause
}

func (s signal) isExcessive(delay, reference time.Duration) bool {
	return delay > speedFactor*reference+margins[s]
}

// getLoadRank orders idle nodes, followers and leaders.
func getLoadRank(report *wire.HealthProbe) int {
	switch {
	case !report.IsWriting:
		return 0
	case !report.IsLeading:
		return 1
	}
	return 2
}

// findReference returns the median peak of s among the peers with the highest load rank, other than excluded,
// which may be nil. Load causes delay, so a leader would always appear slow beside followers.
func (m *Monitor) findReference(s signal, excluded *peer) (reference time.Duration, isKnown bool) {
	var peaks []time.Duration
	highestRank := 0
	for _, p := range m.peers {
		if p == excluded || len(p.report.GetPeakDelaysNs()) != int(signalCount) || p.unansweredTicks > windowLength {
			continue
		}
		switch rank, peak := getLoadRank(p.report), time.Duration(p.report.PeakDelaysNs[s]); {
		case s == distance && peak == 0: // The peer has just started, and has no measurement.
		case rank > highestRank:
			highestRank, peaks = rank, append(peaks[:0], peak)
		case rank == highestRank:
			peaks = append(peaks, peak)
		}
	}
	return computeLowerMedian(peaks), len(peaks) > 0
}

// findExcess describes the local node's reading of s, or returns nil if it is not excessive.
func (m *Monitor) findExcess(s signal) *wire.NodeHealth {
	own := m.readings[s]
	peerDelay, isKnown := m.findReference(s, nil)
	reference := max(peerDelay, own.allowance)
	switch {
	case s == currentStalls:
		reference = max(reference, m.tracker.getAllowance(m.isLeading))
	case s == distance && m.tracker.getCondition() != wire.HealthCondition_HEALTH_NORMAL:
		reference -= reference / 4 // Hysteresis: the load would return with the leaderships.
	}
	if !isKnown || !s.isExcessive(own.sustained, reference) {
		return nil
	}
	return &wire.NodeHealth{Cause: own.cause, DelayUs: uint64(own.sustained.Microseconds()), PeerDelayUs: uint64(peerDelay.Microseconds())}
}

// findPeerExcess returns the delay of p as the local node sees it, or 0 if it is not excessive.
func (m *Monitor) findPeerExcess(p *peer, now time.Duration) time.Duration {
	reference, _ := m.findReference(currentStalls, p)
	// The local node's own delays are part of each round trip.
	reference = max(reference, m.readings[currentStalls].peak, p.tracker.getAllowance(p.report.GetIsLeading()))
	if delay := p.getDelay(now); currentStalls.isExcessive(delay, reference) {
		return delay
	}
	return 0
}
