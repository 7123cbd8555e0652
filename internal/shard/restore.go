package shard

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// handleFence replies once the fence is applied. Every prewrite that a restore fence does not refuse is then applied too.
func (l *leader) handleFence(r request, fence *wire.FenceRequest) {
	watermarks := &wire.Watermarks{RestoreFence: fence.Ts, RestoreLoad: fence.RestoreLoad, RestoreChecksum: fence.RestoreChecksum}
	if fence.LoadEpoch == keyspace.GetGeneration(l.config.Replica.GetTerm().Term) {
		watermarks.RestoreEnd = fence.RestoreEnd
	}
	l.propose(&wire.ShardCommand{Watermarks: watermarks}, r)
}

func (s *Shard) newFenceResponse() *wire.Response {
	return &wire.Response{Body: &wire.Response_Fence{Fence: &wire.FenceResponse{
		RestoreEnd: s.watermarks.RestoreEnd, RestoreLoad: s.watermarks.RestoreLoad, RestoreChecksum: s.watermarks.RestoreChecksum,
		Epoch: keyspace.GetGeneration(s.config.Replica.GetTerm().Term), ApplicationWriteTs: s.watermarks.ApplicationWriteTs,
	}}}
}

// recordApplicationWrite keeps the evidence of a write in the same entry as the write, so a recovery loses both or neither.
func (s *Shard) recordApplicationWrite(prewrite *wire.PrewriteRequest) {
	if current := s.watermarks; prewrite.RestoreLoad == 0 {
		current.ApplicationWriteTs = max(current.ApplicationWriteTs, prewrite.StartTs, current.LegacyRecoveryFence)
	}
}

// decidePrewrite is txnstate.DecidePrewrite, but creates no record below the restore fence, and none for a restore that an
// application's write has followed.
func (s *Shard) decidePrewrite(prewrite *wire.PrewriteRequest, before txnstate.Record) (txnstate.Record, *wire.Error) {
	record, err := txnstate.DecidePrewrite(prewrite, before, s.watermarks.SafePoint)
	switch {
	case err != nil || before.State != wire.TxnState_NONE:
	case prewrite.StartTs < s.watermarks.RestoreFence:
		return before, rpc.Errorf(wire.ErrorCode_RESTORE_INCOMPLETE, "txn %d began before a restore, which began at %d", prewrite.StartTs, s.watermarks.RestoreFence)
	case prewrite.RestoreLoad != 0 && prewrite.RestoreLoad <= s.watermarks.ApplicationWriteTs:
		return before, rpc.Errorf(wire.ErrorCode_RESTORE_INCOMPLETE, "an application wrote at %d, after the start of the restore at %d",
			s.watermarks.ApplicationWriteTs, prewrite.RestoreLoad-1)
	}
	return record, err
}
