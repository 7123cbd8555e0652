package shard

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/txnstate"
)

// handleFence replies once the fence is applied. Every prewrite that a restore fence does not refuse is then applied too.
func (l *leader) handleFence(r request, fence *wire.FenceRequest) {
	watermarks := &wire.Watermarks{RestoreFence: fence.Ts, RestoreEnd: fence.RestoreEnd, RestoreLoad: fence.RestoreLoad, RestoreChecksum: fence.RestoreChecksum}
	if fence.IsRecovery {
		watermarks = &wire.Watermarks{RecoveryFence: fence.Ts}
	}
	l.propose(&wire.ShardCommand{Watermarks: watermarks}, r)
}

func (s *Shard) newFenceResponse() *wire.Response {
	return &wire.Response{Body: &wire.Response_Fence{Fence: &wire.FenceResponse{
		RestoreEnd: s.watermarks.RestoreEnd, RestoreLoad: s.watermarks.RestoreLoad, RestoreChecksum: s.watermarks.RestoreChecksum,
		Epoch: recovery.GetEpoch(s.config.Replica.GetTerm().Term),
	}}}
}

// decidePrewrite is txnstate.DecidePrewrite, but creates no record below the restore fence.
func (s *Shard) decidePrewrite(prewrite *wire.PrewriteRequest, before txnstate.Record) (txnstate.Record, *wire.Error) {
	record, err := txnstate.DecidePrewrite(prewrite, before, s.watermarks.SafePoint)
	if err == nil && before.State == wire.TxnState_NONE && prewrite.StartTs < s.watermarks.RestoreFence {
		return before, rpc.Errorf(wire.ErrorCode_RESTORE_INCOMPLETE, "txn %d began before a restore, which began at %d", prewrite.StartTs, s.watermarks.RestoreFence)
	}
	return record, err
}
