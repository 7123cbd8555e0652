package health

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/version5"
	"github.com/primakv/primakv/internal/wire"
)

// localJudge replaces the Judge of the metadata leader until cluster version 6, before which that
// leader may have none, and some nodes may send it no report. It applies the Judge's rules to the
// local node, with the delays in the probes of its peers as the reference.
// See journal/health-in-a-mixed-cluster.md.
type localJudge struct {
	judge    *Judge
	history  version5.DelayHistory
	verdicts *wire.Verdicts
	// peerReports holds the latest report of each peer that has answered recently, by node ID.
	peerReports map[uint32]*wire.DelayReport
}

// judgeLocally creates, updates or removes m.localJudge.
func (m *Monitor) judgeLocally(report *wire.DelayReport, now time.Duration) {
	if m.config.HasClusterJudge == nil || m.config.HasClusterJudge() {
		m.localJudge = nil
		return
	}
	if m.localJudge == nil {
		m.localJudge = &localJudge{judge: NewJudge(m.config.NodeID, now)}
	}
	m.localJudge.compareWithPeers(report, m.peers, now)
	m.reporter.recordReference(m.localJudge.verdicts)
}

func (l *localJudge) compareWithPeers(own *wire.DelayReport, peers []*peer, now time.Duration) {
	l.history.RecordReport(own, getLoadedPeak(own), now)
	l.peerReports = make(map[uint32]*wire.DelayReport, len(peers))
	for _, p := range peers {
		report := version5.MakeDelayReport(p.nodeID, p.latestProbe)
		if report == nil || p.silentTicks > windowLength {
			continue
		}
		// The peer measures the same round trip, and would report it unless its own delays explain it.
		if p.delays.sustained > getStallLimit(getLoadedPeak(report)) {
			report.SlowPeers = []*wire.PeerDelay{{NodeId: own.NodeId, SustainedNs: int64(p.delays.sustained)}}
		}
		l.peerReports[p.nodeID] = report
		l.judge.recordReport(report, now)
	}
	all := l.judge.HandleReport(own, len(peers)+1, now)
	isOfPeer := func(eviction *wire.Verdict) bool { return eviction.NodeId != own.NodeId }
	// A rating would need the scheduling delays of the peers.
	l.verdicts = &wire.Verdicts{
		ReferenceNs: all.ReferenceNs, Evictions: slices.DeleteFunc(slices.Clone(all.Evictions), isOfPeer),
	}
}

// isEvictableByRoundTrip reports whether the local node may take p for slow without a verdict.
func (m *Monitor) isEvictableByRoundTrip(p *peer) bool {
	if m.localJudge == nil {
		return p.nodeID == m.getVerdicts().GetEvictableNodeId()
	}
	// A stalled peer cannot announce its verdict on itself. A backlog explains the round trip.
	hasOwnBacklog := m.tickCount < m.reporter.backlogEndTick
	return !hasOwnBacklog && !m.localJudge.peerReports[p.nodeID].GetHasLinkBacklog()
}
