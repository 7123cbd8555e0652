package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
)

// transferReason is why a leader has started to transfer its leadership.
type transferReason int

const (
	reasonBalance      transferReason = iota // The cluster map names another node first.
	reasonSlowNode                           // The node is slow or blocked, or recently was.
	reasonApplyBacklog                       // The leader would serve nothing until it had applied a backlog.
	reasonRemoval                            // The cluster map has moved the replica.
	reasonShutdown
	reasonDamage
	reasonDiskSpace
	transferReasonCount
)

var transferReasonNames = [transferReasonCount]string{
	reasonBalance: "balance", reasonSlowNode: "slow_node", reasonApplyBacklog: "apply_backlog",
	reasonRemoval: "removal", reasonShutdown: "shutdown", reasonDamage: "damage",
	reasonDiskSpace: "disk_space",
}

// LeadershipStats describes the leaderships of a node since its start.
type LeadershipStats struct {
	// Slowness is the result of health.Monitor.GetSlowness.
	Slowness float64
	// TransferCounts holds the transfers that the node has started, for each name of a reason.
	TransferCounts map[string]uint64
	// QuorumWaits omits the groups without a sample.
	QuorumWaits map[keyspace.GroupID]QuorumWait
}

// QuorumWait sums the times from the append of an entry until its commit. A leader times one entry
// at a time.
type QuorumWait struct {
	SampleCount uint64
	Total       time.Duration
}

// leadershipCounters may be used from any goroutine.
type leadershipCounters struct {
	transfers   [transferReasonCount]atomic.Uint64
	quorumWaits [keyspace.MaxShardCount + 1]struct {
		sampleCount atomic.Uint64
		totalNs     atomic.Int64
	}
}

// GetLeadershipStats waits for no loop.
func (h *Host) GetLeadershipStats() LeadershipStats {
	counters := &h.leadershipCounters
	stats := LeadershipStats{
		Slowness:       h.health.GetSlowness(),
		TransferCounts: map[string]uint64{},
		QuorumWaits:    map[keyspace.GroupID]QuorumWait{},
	}
	for reason, name := range transferReasonNames {
		stats.TransferCounts[name] = counters.transfers[reason].Load()
	}
	for group := range keyspace.GroupID(len(counters.quorumWaits)) {
		wait := &counters.quorumWaits[group]
		if sampleCount := wait.sampleCount.Load(); sampleCount > 0 {
			stats.QuorumWaits[group] = QuorumWait{sampleCount, time.Duration(wait.totalNs.Load())}
		}
	}
	return stats
}

// sampleQuorumWait must follow each change of a leader's log or commit index.
func (r *replica) sampleQuorumWait(hasAppended bool) {
	sample, now := &r.leadership.quorumSample, r.worker.loop.Now()
	if sample.index != 0 && sample.index <= r.store.Commit {
		wait := &r.worker.host.leadershipCounters.quorumWaits[r.group]
		wait.totalNs.Add(int64(now - sample.appendedAt))
		wait.sampleCount.Add(1)
		sample.index = 0
	}
	if sample.index == 0 && hasAppended {
		*sample = entrySample{r.store.GetLastIndex(), now}
	}
}
