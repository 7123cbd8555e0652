package shard

import (
	"github.com/primakv/primakv/internal/keyspace"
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
		RestoreEnd: s.state.Watermarks().RestoreEnd, RestoreLoad: s.state.Watermarks().RestoreLoad, RestoreChecksum: s.state.Watermarks().RestoreChecksum,
		Epoch: keyspace.GetGeneration(s.config.Replica.GetTerm().Term), ApplicationWriteTs: s.state.Watermarks().ApplicationWriteTs,
	}}}
}
