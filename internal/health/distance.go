package health

import (
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
)

// A transaction waits for the slowest of several leaders, twice. A leader whose every round trip takes a few
// milliseconds longer therefore sets the latency of the cluster, although no single delay is excessive.
// See journal/distant-leaders.md.

const (
	// distanceSampleCount is the number of round trips whose median is the distance to a peer.
	distanceSampleCount = 2 * windowLength
	// minExcessDistance is too little to notice beside the two syncs of a commit.
	minExcessDistance = time.Millisecond
)

func (p *peer) recordDistance(roundTrip time.Duration) {
	if p.distances = append(p.distances, roundTrip); len(p.distances) > distanceSampleCount {
		p.distances = slices.Delete(p.distances, 0, 1)
	}
}

// computeDistance returns the distance to the median peer, or 0 if it is unknown.
func (m *Monitor) computeDistance() time.Duration {
	var distances []time.Duration
	for _, p := range m.peers {
		if len(p.distances) == distanceSampleCount {
			distances = append(distances, computeLowerMedian(slices.Clone(p.distances)))
		}
	}
	return computeLowerMedian(distances)
}

// getReportedDistance returns 0 while the node stalls or runs a bulk load, when it is no reference for its peers.
func (m *Monitor) getReportedDistance() time.Duration {
	if m.delays[longTerm].allowance > 0 || m.delays[shortTerm].merge().sustained > minExcessDelay {
		return 0
	}
	return m.distance
}

// findExcessDistance describes the local node's distance, or returns nil if it is near that of its median peer. The
// tolerance is halved for a node that has passed on its leaderships, because their load would return with them.
func (m *Monitor) findExcessDistance() *wire.NodeHealth {
	var distances []time.Duration
	for _, p := range m.peers {
		if p.isReachable() && p.report.DistanceNs > 0 {
			distances = append(distances, time.Duration(p.report.DistanceNs))
		}
	}
	peerDistance := computeLowerMedian(distances)
	tolerance := peerDistance/2 + minExcessDistance
	if m.tracker.getCondition() != wire.HealthCondition_HEALTH_NORMAL {
		tolerance /= 2
	}
	if len(distances) <= len(m.peers)/2 || m.distance <= peerDistance+tolerance {
		return nil
	}
	return &wire.NodeHealth{Cause: wire.DelayCause_DELAY_NETWORK, DelayUs: uint64(m.distance.Microseconds()), PeerDelayUs: uint64(peerDistance.Microseconds())}
}
