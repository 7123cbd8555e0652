package health

import "slices"

// A node that sends more than its link carries has long round trips because of its load. Its peers would saturate in
// turn under its leaderships, and the cluster would lose the capacity of each link. Such round trips therefore do not
// count, unless the backlog lasts while no peer has one: then the link may be defective.
// See journal/bug-overload-outlasts-its-cause.md.

const (
	// linkDrainTicks outlasts the queues below the transport, and the gaps between large entries.
	linkDrainTicks = 10
	// maxLoneBacklogTicks is the time for which the backlog of one node alone counts as load.
	maxLoneBacklogTicks = minCooldownTicks
	// A link is saturated after saturatedLinkTicks with backlogs for several peers. One may mean that the receiver is slow.
	saturatedLinkTicks = 5
	// saturationMemoryTicks outlasts the first cooldowns of a node, during which its peers have its load.
	saturationMemoryTicks = 6 * minCooldownTicks
)

// linkLoad follows the backlog of the local node's outgoing messages.
type linkLoad struct {
	remainingDrainTicks int
	// backlogTicks rises at each tick with remainingDrainTicks and no recent bulk load, up to twice maxLoneBacklogTicks,
	// and falls at the others.
	backlogTicks         int
	saturatedTicks       int // Consecutive.
	remainingMemoryTicks int // Positive if the link was saturated within saturationMemoryTicks.
	delaysRoundTrips     bool
}

func (m *Monitor) trackLinkLoad() {
	if m.config.Sender == nil {
		return
	}
	l, peerCount := &m.linkLoad, m.config.Sender.CountBackloggedPeers()
	l.remainingDrainTicks, l.remainingMemoryTicks = max(l.remainingDrainTicks-1, 0), max(l.remainingMemoryTicks-1, 0)
	if peerCount > 0 {
		l.remainingDrainTicks = linkDrainTicks
	}
	if l.saturatedTicks++; peerCount < 2 {
		l.saturatedTicks = 0
	} else if l.saturatedTicks >= saturatedLinkTicks {
		l.remainingMemoryTicks = saturationMemoryTicks
	}
	if isBulkLoad := m.readings[recurringStalls].allowance > 0; l.remainingDrainTicks > 0 && !isBulkLoad {
		l.backlogTicks = min(l.backlogTicks+1, 2*maxLoneBacklogTicks)
	} else {
		l.backlogTicks = max(l.backlogTicks-1, 0)
	}
	isSaturationShared := l.remainingMemoryTicks > 0 &&
		slices.ContainsFunc(m.peers, func(p *peer) bool { return p.isReachable() && p.report.WasLinkSaturated })
	l.delaysRoundTrips = l.remainingDrainTicks > 0 && (l.backlogTicks <= maxLoneBacklogTicks || isSaturationShared)
}
