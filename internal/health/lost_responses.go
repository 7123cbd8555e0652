package health

import (
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// A node sends Raft messages and probes on the connections that it has dialed, but responses on those that it has
// accepted. If only the latter are lost, no follower times out, and only the peers can tell the node.
// See journal/bug-lost-responses.md.

// lostResponseTimeoutTicks exceeds four retransmissions of TCP and the replacement of a stalled connection.
const lostResponseTimeoutTicks = 50

// sendProbe sends probe with the state of the connection to nodeID. It does not modify probe.
func (m *Monitor) sendProbe(nodeID uint32, probe *wire.HealthProbe) {
	if m.config.IsConnectionSilent != nil && m.config.IsConnectionSilent(nodeID) {
		probe = probe.CloneVT()
		probe.IsConnectionSilent = true
	}
	m.config.SendProbe(nodeID, probe)
}

// trackLostResponses counts the consecutive ticks at which most of the peers that answer probes report a silent connection.
// The fault of one link thus counts only if no other peer could relay the requests.
func (m *Monitor) trackLostResponses() {
	reachableCount, silentCount := 0, 0
	for _, p := range m.peers {
		if p.isReachable() {
			if reachableCount++; p.report.IsConnectionSilent {
				silentCount++
			}
		}
	}
	if m.lostResponseTicks++; silentCount <= reachableCount/2 {
		m.lostResponseTicks = 0
	}
}

// findLostResponses returns nil until lostResponseTimeoutTicks.
func (m *Monitor) findLostResponses() *wire.NodeHealth {
	if m.lostResponseTicks < lostResponseTimeoutTicks {
		return nil
	}
	duration := (time.Duration(m.lostResponseTicks) * m.config.Interval).Round(time.Second)
	return &wire.NodeHealth{Cause: wire.DelayCause_DELAY_RESPONSES, Detail: fmt.Sprintf("most of its peers have received nothing on their connections to it for %v", duration)}
}
