package metadata

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// fenceReportDelay exceeds the usual duration of a report plus the usual age of the latest confirmation of the leadership.
	fenceReportDelay = 1500 * time.Millisecond
	// fenceClockMargin allows for different clock rates of the nodes.
	fenceClockMargin = 500 * time.Millisecond
	// watermarksRenewalInterval is the period of renewWatermarks.
	watermarksRenewalInterval = 250 * time.Millisecond
)

// GetWatermarksTTL returns the time after the start of a successful confirmation of the leadership within which
// no broadcast can end whose fence is neither in that leader's watermarks nor applied by all shards.
func (s Settings) GetWatermarksTTL() time.Duration { return s.ReportInterval + fenceReportDelay }

// renewWatermarks periodically extends watermarksDeadline. A successful confirmation proves that no later leader
// had been elected at its start, so a deposed leader cannot extend the deadline past the end of a later leader's broadcast.
func (l *leader) renewWatermarks() {
	if !l.isCurrent() {
		return
	}
	l.config.Loop.After(watermarksRenewalInterval, l.renewWatermarks)
	deadline := l.config.Loop.Now() + l.config.Settings.GetWatermarksTTL()
	l.ConfirmLeadership(func() { l.watermarksDeadline = deadline })
}

// getFenceTimeout returns how long a broadcast waits for a shard that does not apply the fence. By then, the watermarks
// of its leader either contain the fence or have expired, which makes the leader assume a fence.
func (l *leader) getFenceTimeout() time.Duration {
	return l.config.Settings.GetWatermarksTTL() + fenceClockMargin
}

// fenceBroadcast combines the recovery fences of any number of shards. One broadcast runs at a time: it replicates
// the highest fence, and then sends it once to each shard.
type fenceBroadcast struct {
	calls        []rpc.Call         // Each has a fence above completedTS, or an epoch that is not committed.
	ts           keyspace.Timestamp // The fence of the running broadcast, or 0.
	completedTS  keyspace.Timestamp
	pendingCount int // The requests in flight.
}

// handleFence replies once the sender's epoch and a recovery fence of at least fence.Ts are committed, and each shard
// has applied that fence or timed out.
func (l *leader) handleFence(call rpc.Call, fence *wire.FenceRequest) {
	switch position := l.oracle.Position(); {
	case !fence.GetIsRecovery() || fence.Ts > position:
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "fence has is_recovery %t and ts %d, expected true and at most %d", fence.GetIsRecovery(), fence.GetTs(), position))
	case int(fence.SenderEpoch.GetShard()) >= len(l.latestMap.Groups):
		call.Fail(rpc.Errorf(wire.ErrorCode_INVALID_REQUEST, "fence is from shard %d, expected at most %d", fence.SenderEpoch.Shard, len(l.latestMap.Groups)-1))
	case l.isFenceComplete(fence):
		call.Reply(new(wire.Response))
	case len(l.broadcast.calls) >= maxWaitingCalls:
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "%d recovery fences are pending", maxWaitingCalls))
	default:
		l.raiseShardEpoch(fence.SenderEpoch.GetShard(), fence.SenderEpoch.GetEpoch())
		l.broadcast.calls = append(l.broadcast.calls, call)
		l.proposeFence()
	}
}

func (l *leader) isFenceComplete(fence *wire.FenceRequest) bool {
	return fence.Ts <= l.broadcast.completedTS && l.hasShardEpoch(fence.SenderEpoch)
}

// proposeFence starts a broadcast if a call needs one and none is running.
func (l *leader) proposeFence() {
	b := &l.broadcast
	if b.ts != 0 {
		return
	}
	for _, call := range b.calls {
		if ts := call.Request.GetFence().Ts; ts > b.completedTS {
			b.ts = max(b.ts, ts)
		}
	}
	if b.ts == 0 {
		return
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
	deadline := l.config.Loop.Now() + l.getFenceTimeout()
	finishShard := func() {
		if b.pendingCount--; b.pendingCount == 0 && l.isCurrent() {
			b.completedTS, b.ts = b.ts, 0
			l.answerFenceCalls()
			l.proposeFence()
		}
	}
	for shard := keyspace.MetadataGroup + 1; int(shard) < len(l.latestMap.Groups); shard++ {
		body := &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: b.ts, IsRecovery: true}}
		l.config.Caller.Call(&wire.Request{Group: shard, Body: body}, l.getFenceTimeout(), func(response *wire.Response) {
			if response.Error == nil {
				finishShard()
			} else {
				l.config.Loop.After(max(deadline-l.config.Loop.Now(), 0), finishShard)
			}
		})
	}
}

func (l *leader) answerFenceCalls() {
	l.broadcast.calls = slices.DeleteFunc(l.broadcast.calls, func(call rpc.Call) bool {
		isComplete := l.isFenceComplete(call.Request.GetFence())
		if isComplete {
			call.Reply(new(wire.Response))
		}
		return isComplete
	})
}
