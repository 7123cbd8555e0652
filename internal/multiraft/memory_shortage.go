package multiraft

import "slices"

// A follower cannot refuse an entry, and its node may have less memory than the leader's, or follow many leaders.
// It reports a shortage in its responses, so that the leader's state machine can refuse new work.

// HasFollowerShortOfMemory implements Replica. A follower that has stopped responding does not count.
func (r *replica) HasFollowerShortOfMemory() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.peers, func(p *peer) bool {
		return p.isShortOfMemory && p.ticksSinceResponse <= maxTicksSinceResponse
	})
}

// shouldReportMemoryShortage is false while the node's storage is hung, because no refusal can end its shortage then.
func (r *replica) shouldReportMemoryShortage() bool {
	return r.worker.config.IsShortOfMemory() && !r.worker.host.health.IsStorageHung()
}
