package health

import (
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// maxUnansweredTicks is the longest time without a response for which a peer counts as reachable. It
// exceeds one retransmission timeout of TCP.
const maxUnansweredTicks = 3

// peer is what a Monitor knows of another node.
type peer struct {
	nodeID uint32
	report *wire.HealthProbe // The latest probe from the peer, or nil.

	roundTrips      history
	latestRoundTrip time.Duration
	answeredSentAt  time.Duration // When the latest probe that has a response was sent. report is newer.
	unansweredTicks int
	hasResponded    bool
	// connectedAt is the end of the last outage. Probes from before it measure the outage, not the link.
	connectedAt time.Duration
	tracker     conditionTracker // By the round trips alone.
}

func (p *peer) isReachable() bool { return p.report != nil && p.unansweredTicks <= maxUnansweredTicks }

func (p *peer) recordResponse(sentAt, now time.Duration, isDelayedByLoad bool) {
	if p.unansweredTicks > windowLength {
		p.connectedAt = now
	}
	p.unansweredTicks, p.hasResponded, p.answeredSentAt = 0, true, min(sentAt, now) // An earlier process may have sent it.
	if sentAt >= p.connectedAt && !isDelayedByLoad {
		p.roundTrips.recordDelay(sentAt, now)
		p.latestRoundTrip = now - sentAt
	}
}

// getDelay returns the sustained round trip, or the time for which the peer has been unreachable.
func (p *peer) getDelay(now time.Duration) time.Duration {
	delay := p.roundTrips[shortTerm].summarize(now).sustained
	// The first response of a distant peer takes longer than maxUnansweredTicks.
	if p.report != nil && !p.isReachable() && (p.hasResponded || p.unansweredTicks > windowLength) {
		delay = max(delay, time.Duration(p.unansweredTicks-1)*p.roundTrips[shortTerm].interval)
	}
	return delay
}

// HandleProbe handles a request or response from the node nodeID.
func (m *Monitor) HandleProbe(nodeID uint32, probe *wire.HealthProbe) {
	sentAt, now := time.Duration(probe.SentAtNs), m.config.Loop.Now()
	if !probe.IsResponse {
		response := m.makeProbe(sentAt)
		response.IsResponse = true
		m.sendProbe(nodeID, response)
	}
	p := m.findPeer(nodeID)
	if p == nil {
		return
	}
	if p.report.GetRunId() != probe.RunId {
		*p = *m.newPeer(nodeID) // A restart is no reason for a cooldown.
	}
	if p.report = probe; probe.IsResponse {
		p.recordResponse(sentAt, now, m.linkLoad.delaysRoundTrips || probe.IsDelayedByLoad)
	}
}

func (m *Monitor) makeProbe(sentAt time.Duration) *wire.HealthProbe {
	if m.runID == 0 {
		m.runID = m.config.Loop.Rand().Uint64() | 1
	}
	probe := &wire.HealthProbe{
		SentAtNs: int64(sentAt), RunId: m.runID, Condition: m.GetHealth().Condition,
		IsWriting: m.isWriting, IsLeading: m.isLeading, LacksOracle: m.lacksOracle, LockMemoryLimit: m.config.LockMemoryLimit,
		IsDelayedByLoad: m.linkLoad.delaysRoundTrips, WasLinkSaturated: m.linkLoad.remainingMemoryTicks > 0,
	}
	if m.config.GetDiskSpace != nil {
		probe.Disk = m.config.GetDiskSpace()
	}
	for _, own := range m.readings {
		probe.PeakDelaysNs = append(probe.PeakDelaysNs, int64(own.peak))
	}
	return probe
}

// SetPeers replaces the nodes that the monitor probes and compares its own with.
func (m *Monitor) SetPeers(nodeIDs []uint32) {
	peers := make([]*peer, len(nodeIDs))
	for index, nodeID := range nodeIDs {
		if peers[index] = m.findPeer(nodeID); peers[index] == nil {
			peers[index] = m.newPeer(nodeID)
		}
	}
	m.peers = peers
}

func (m *Monitor) newPeer(nodeID uint32) *peer {
	return &peer{nodeID: nodeID, roundTrips: newHistory(m.config.Interval), connectedAt: m.config.Loop.Now()}
}

func (m *Monitor) findPeer(nodeID uint32) *peer {
	for _, p := range m.peers {
		if p.nodeID == nodeID {
			return p
		}
	}
	return nil
}
