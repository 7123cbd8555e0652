package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

const (
	// ProgressTimeoutTicks is the time without progress after which a replica blocks its node. It exceeds the
	// checkpoints of a bulk load, and leaves a request the time to reach the next leader.
	ProgressTimeoutTicks = 30
	// oracleTimeoutTicks exceeds the time between two nodes' notice of an outage of the oracle, or of its end.
	oracleTimeoutTicks = 20
	// oracleSearchRoundTrips extend that timeout: a redirect, a ping and a request.
	oracleSearchRoundTrips = 3
)

// Dependencies report on what a leader needs beyond its replicas. They run on Config.Loop, and may be nil.
type Dependencies struct {
	// IsOracleReachable reports that the node gets responses from the metadata leader.
	IsOracleReachable func() bool
	// CheckCertificate fails while a new connection would refuse the node's certificate.
	CheckCertificate func() error
	// IsConnectionSilent reports that an answer is overdue on the connection that the node has dialed to nodeID.
	IsConnectionSilent func(nodeID uint32) bool
}

// RecordStall replaces the description of a replica of the loop that has made no progress for
// ProgressTimeoutTicks. It is "" if there is none.
func (m *LoopMeter) RecordStall(description string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stall = description
}

// describeStall includes a sync that has taken syncTimeout. No comparison shows that if the peers' commits wait for it too.
func (m *LoopMeter) describeStall(syncTimeout time.Duration) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.stall == "" && m.oldestSyncAge >= syncTimeout {
		return fmt.Sprintf("a sync of its log has not returned for %v", m.oldestSyncAge.Round(time.Second))
	}
	return m.stall
}

// LacksOracle reports whether the peer nodeID gets no response from the oracle. It may be called from any goroutine.
func (m *Monitor) LacksOracle(nodeID uint32) bool {
	return slices.Contains(m.assessment.Load().peersWithoutOracle, nodeID)
}

// trackOracle counts the ticks at which only a peer reaches the oracle. An outage of the oracle itself blocks no node.
func (m *Monitor) trackOracle() {
	m.lacksOracle = m.config.IsOracleReachable != nil && !m.config.IsOracleReachable()
	reachesOracle := func(p *peer) bool { return p.isReachable() && !p.report.LacksOracle }
	switch {
	case !m.lacksOracle:
		m.ticksWithoutOracle = 0
	case m.hasOracleTimedOut() || slices.ContainsFunc(m.peers, reachesOracle):
		m.ticksWithoutOracle++
	default:
		m.ticksWithoutOracle = 0
	}
}

func (m *Monitor) hasOracleTimedOut() bool {
	return m.ticksWithoutOracle >= oracleTimeoutTicks+oracleSearchRoundTrips*m.countTransitTicks()
}

// findBlockage describes why the local node cannot serve, or returns nil if it can.
func (m *Monitor) findBlockage() *wire.NodeHealth {
	if m.config.CheckCertificate != nil {
		if err := m.config.CheckCertificate(); err != nil {
			return &wire.NodeHealth{Cause: wire.DelayCause_DELAY_CERTIFICATE, Detail: err.Error()}
		}
	}
	for _, meter := range m.meters {
		if stall := meter.describeStall(hungStorageTicks * m.config.Interval); stall != "" {
			return &wire.NodeHealth{Cause: wire.DelayCause_DELAY_STORAGE, Detail: stall}
		}
	}
	if m.hasOracleTimedOut() {
		duration := (time.Duration(m.ticksWithoutOracle) * m.config.Interval).Round(time.Second)
		return &wire.NodeHealth{Cause: wire.DelayCause_DELAY_ORACLE, Detail: fmt.Sprintf("the metadata leader has answered its peers, but not this node, for %v", duration)}
	}
	return m.findLostResponses()
}
