package shard

import (
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// SetWatermarks replicates the metadata group's watermarks if this replica leads and they rose.
func (s *Shard) SetWatermarks(watermarks *wire.Watermarks) {
	if s.leader == nil {
		return
	}
	s.leader.setReportedFence(watermarks.GetRecoveryFence())
	// After a forced election, the shards keep their secondary records as long as primary ones, because a search for a lost
	// commit needs them. This shard's safe point holds back the horizon until the metadata group has the fence.
	if s.leader.announcement.epoch != 0 {
		return
	}
	if watermarks.GetOutcomeHorizon() < min(s.leader.getRecoveryFence(), watermarks.GetHorizon()) {
		watermarks = watermarks.CloneVT()
		watermarks.Horizon = watermarks.OutcomeHorizon
	}
	current := s.watermarks
	hasRisen := watermarks.GetSafePoint() > current.SafePoint || watermarks.GetHorizon() > current.Horizon ||
		watermarks.GetOutcomeHorizon() > current.OutcomeHorizon || watermarks.GetRecoveryFence() > current.RecoveryFence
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
	current.RecoveryFence = max(current.RecoveryFence, watermarks.GetRecoveryFence())
	current.AnnouncedEpoch = max(current.AnnouncedEpoch, watermarks.GetAnnouncedEpoch())
	s.store.SetSafePoint(s.getRecordFloor())
	s.store.DropOutcomes(current.Horizon, s.lateAborts.expire(current.OutcomeHorizon))
}

// getRecordFloor returns the timestamp below which the shard has no prepared record and accepts
// none, so that no version can still appear there. A released lock counts until its Finalize is
// applied, since the next leader would have to resolve it again.
func (s *Shard) getRecordFloor() uint64 { return s.locks.getOldestStartTS(s.watermarks.SafePoint) }

// getHorizon returns the timestamp below which this shard may have dropped its record of id. Above
// it, a missing primary record proves that the transaction has not committed.
func (s *Shard) getHorizon(id txnstate.ID) uint64 {
	if s.holdsKey(id.Primary) {
		return s.watermarks.OutcomeHorizon
	}
	return s.watermarks.Horizon
}
