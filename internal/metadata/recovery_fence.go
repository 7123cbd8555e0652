package metadata

import (
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
)

// fenceTimeout limits the wait for one shard. One that misses the recovery fence gets it with the watermarks.
const fenceTimeout = 2 * time.Second

// fenceBroadcast combines the recovery fences of any number of shards. One broadcast runs at a time: it replicates
// the highest fence, and then sends it once to each shard.
type fenceBroadcast struct {
	calls        []rpc.Call         // Each has a fence above completedTS.
	ts           keyspace.Timestamp // The fence of the running broadcast, or 0.
	completedTS  keyspace.Timestamp
	pendingCount int // The requests in flight.
}

// handleFence replies once a recovery fence of at least fence.Ts is committed, and each shard has applied it or timed out.
func (l *leader) handleFence(call rpc.Call, fence *wire.FenceRequest) {
	switch position := l.oracle.Position(); {
	case !fence.GetIsRecovery() || fence.Ts > position:
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "fence has is_recovery %t and ts %d, expected true and at most %d", fence.GetIsRecovery(), fence.GetTs(), position))
	case fence.Ts <= l.broadcast.completedTS:
		call.Reply(new(wire.Response))
	case len(l.broadcast.calls) >= maxWaitingCalls:
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "%d recovery fences are pending", maxWaitingCalls))
	default:
		l.broadcast.calls = append(l.broadcast.calls, call)
		l.proposeFence()
	}
}

// proposeFence starts a broadcast if a call waits and none is running.
func (l *leader) proposeFence() {
	b := &l.broadcast
	if b.ts != 0 || len(b.calls) == 0 {
		return
	}
	for _, call := range b.calls {
		b.ts = max(b.ts, call.Request.GetFence().Ts)
	}
	l.retention.recoveryFence = max(l.retention.recoveryFence, b.ts)
	l.editProposal().Retention = l.retention.advance(l.config.Loop.Now(), l.oracle.Position())
}

// sendCommittedFence sends the fence of the running broadcast to all shards, once it is committed.
func (l *leader) sendCommittedFence() {
	b := &l.broadcast
	if b.ts == 0 || b.pendingCount > 0 || l.state.Retention.GetWatermarks().GetRecoveryFence() < b.ts {
		return
	}
	b.pendingCount = len(l.latestMap.Groups) - 1
	for shard := keyspace.MetadataGroup + 1; int(shard) < len(l.latestMap.Groups); shard++ {
		body := &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: b.ts, IsRecovery: true}}
		l.config.Caller.Call(&wire.Request{Group: shard, Body: body}, fenceTimeout, func(*wire.Response) {
			if b.pendingCount--; b.pendingCount == 0 && l.isCurrent() {
				l.completeBroadcast()
			}
		})
	}
}

func (l *leader) completeBroadcast() {
	b := &l.broadcast
	b.completedTS, b.ts = b.ts, 0
	b.calls = slices.DeleteFunc(b.calls, func(call rpc.Call) bool {
		isCovered := call.Request.GetFence().Ts <= b.completedTS
		if isCovered {
			call.Reply(new(wire.Response))
		}
		return isCovered
	})
	l.proposeFence()
}
