package shard

import (
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// SetWatermarks replicates the metadata group's watermarks if this replica leads, the shard is open, and they rose.
func (s *Shard) SetWatermarks(watermarks *wire.Watermarks) {
	if s.leader == nil || s.leader.isClosed() {
		return
	}
	current := s.watermarks
	hasRisen := watermarks.GetSafePoint() > current.SafePoint || watermarks.GetHorizon() > current.Horizon ||
		watermarks.GetOutcomeHorizon() > current.OutcomeHorizon
	if hasRisen {
		s.leader.propose(&wire.ShardCommand{Watermarks: watermarks}, newInternalRequest(new(wire.Request)))
	}
}

func (s *Shard) applyWatermarks(watermarks *wire.Watermarks) {
	current := s.watermarks
	current.SafePoint = max(current.SafePoint, watermarks.GetSafePoint())
	current.Horizon = max(current.Horizon, watermarks.GetHorizon())
	current.OutcomeHorizon = max(current.OutcomeHorizon, watermarks.GetOutcomeHorizon())
	current.RestoreFence = max(current.RestoreFence, watermarks.GetRestoreFence())
	current.RestoreEnd = max(current.RestoreEnd, watermarks.GetRestoreEnd())
	if watermarks.GetRestoreLoad() > current.RestoreLoad {
		current.RestoreLoad, current.RestoreChecksum = watermarks.RestoreLoad, watermarks.RestoreChecksum
	}
	current.ApplicationWriteTs = max(current.ApplicationWriteTs, watermarks.GetApplicationWriteTs())
	current.LegacyRecoveryFence = max(current.LegacyRecoveryFence, watermarks.GetLegacyRecoveryFence())
	current.AnnouncedEpoch = max(current.AnnouncedEpoch, watermarks.GetAnnouncedEpoch())
	if current.SafePoint > 0 {
		s.registeredReads.ExpireThrough(current.SafePoint - 1)
	}
	s.store.SetSafePoint(s.getRecordFloor())
	s.store.DropOutcomes(current.Horizon, s.lateAborts.expire(current.OutcomeHorizon))
}

// getRecordFloor returns the timestamp below which the shard has no prepared record and accepts
// none, so that no version can still appear there. A released lock counts until its Finalize is
// applied, since the next leader would have to resolve it again.
func (s *Shard) getRecordFloor() uint64 { return s.locks.GetOldestStartTS(s.watermarks.SafePoint) }

// getHorizon returns the timestamp below which this shard may have dropped its record of id. Above
// it, a missing primary record proves that the transaction has not committed.
func (s *Shard) getHorizon(id txnstate.ID) uint64 {
	if s.holdsKey(id.Primary) {
		return s.getOutcomeHorizon()
	}
	return s.watermarks.Horizon
}

func (s *Shard) getOutcomeHorizon() uint64 {
	return max(s.watermarks.OutcomeHorizon, s.appliedSeal.LostOutcomeHorizon)
}
