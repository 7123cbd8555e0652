package metadata

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A recovery may discard the state of a restore. Every shard records the start of its load before the first key
// is written, and the end before applications are admitted, so the first leader of a generation rebuilds the state from them.

const (
	// A shard answers after a commit, which may wait for slow syncs, so the timeout doubles whenever it expires.
	minRestoreCheckTimeout = 2 * time.Second
	maxRestoreCheckTimeout = 4 * time.Minute
	restoreCheckRetryDelay = 100 * time.Millisecond
)

// restoreCheck is the progress of a leader's check.
type restoreCheck struct {
	pendingShards map[keyspace.GroupID]struct{}
	latest        *wire.FenceResponse // The latest load and end among the responses.
}

// isRestoreChecked reports whether the committed restore state is valid in this generation.
func (l *leader) isRestoreChecked() bool {
	return l.state.RestoreCheckedGeneration >= l.latestMap.Generation
}

func newRestoreCheckError() *wire.Error {
	return rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "after a recovery, the metadata group waits for the shards to report whether a restore is unfinished")
}

// startRestoreCheck asks all shards, each of which may have lost entries.
func (l *leader) startRestoreCheck() {
	if l.isRestoreChecked() {
		return
	}
	latest := new(wire.FenceResponse)
	l.restore.check = restoreCheck{pendingShards: map[keyspace.GroupID]struct{}{}, latest: latest}
	var askShard func(keyspace.GroupID, time.Duration)
	askShard = func(shard keyspace.GroupID, timeout time.Duration) {
		if _, isPending := l.restore.check.pendingShards[shard]; !isPending || !l.isCurrent() {
			return
		}
		body := &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: 1}} // No transaction starts below it.
		deadline := l.config.Loop.Now() + timeout
		l.config.Caller.Call(&wire.Request{Group: shard, Body: body}, timeout, func(response *wire.Response) {
			fence := response.GetFence()
			if fence == nil || fence.Epoch != l.latestMap.Generation || !l.isCurrent() {
				if l.config.Loop.Now() >= deadline {
					timeout = min(2*timeout, maxRestoreCheckTimeout)
				}
				l.config.Loop.After(restoreCheckRetryDelay, func() { askShard(shard, timeout) })
				return
			}
			if latest.RestoreEnd = max(latest.RestoreEnd, fence.RestoreEnd); fence.RestoreLoad > latest.RestoreLoad {
				latest.RestoreLoad, latest.RestoreChecksum = fence.RestoreLoad, fence.RestoreChecksum
			}
			l.removeFromRestoreCheck(shard)
		})
	}
	for shard := keyspace.MetadataGroup + 1; int(shard) < len(l.latestMap.Groups); shard++ {
		l.restore.check.pendingShards[shard] = struct{}{}
	}
	for _, shard := range slices.Sorted(maps.Keys(l.restore.check.pendingShards)) {
		askShard(shard, minRestoreCheckTimeout)
	}
}

// removeFromRestoreCheck takes shards that have answered, or that stay closed in this generation. Skipping those is safe: any
// shard that has lost no entry shows an unfinished load, and the generation that reopens them repeats the check.
func (l *leader) removeFromRestoreCheck(shards ...keyspace.GroupID) {
	check := &l.restore.check
	if len(check.pendingShards) == 0 {
		return
	}
	for _, shard := range shards {
		delete(check.pendingShards, shard)
	}
	if len(check.pendingShards) == 0 {
		l.completeRestoreCheck(check.latest)
	}
}

// completeRestoreCheck proposes RESTORE_LOADING if latest shows an unfinished load of which the state does not know.
// A finished one replaces an earlier load in the state, for which its end records must not count, and keeps the phase.
func (l *leader) completeRestoreCheck(latest *wire.FenceResponse) {
	l.editProposal().RestoreCheckedGeneration = l.latestMap.Generation
	state := cmp.Or(l.state.Restore, new(wire.RestoreState))
	// Every later phase keeps LoadStartTs, and follows the end of that load. A state of data directory format 2 has no checksum.
	isLoadKnown := state.Checksum != 0 && state.LoadStartTs+1 >= latest.RestoreLoad
	phase := state.Phase
	if latest.RestoreLoad > latest.RestoreEnd {
		phase = wire.RestorePhase_RESTORE_LOADING
	}
	if isLoadKnown || latest.RestoreLoad == 0 || phase != wire.RestorePhase_RESTORE_LOADING && phase != wire.RestorePhase_RESTORE_LOADED {
		return
	}
	l.config.Logger.Warn("the shards hold a restore whose state a recovery has lost", "load_start_ts", latest.RestoreLoad-1, "phase", phase)
	l.editProposal().Restore = &wire.RestoreState{
		Version: state.Version + 1, IsIncomplete: phase == wire.RestorePhase_RESTORE_LOADING, Phase: phase,
		Checksum: latest.RestoreChecksum, FirstTs: state.FirstTs, LoadStartTs: latest.RestoreLoad - 1,
	}
}
