package shard

import (
	"fmt"

	"github.com/primakv/primakv/api/wire"
)

// Apply implements multiraft.StateMachine.
func (s *Shard) Apply(data []byte, isLocal bool) {
	if isLocal {
		for _, proposed := range s.leader.proposals.popInFlight() {
			s.recordWriteLatency(&proposed)
			s.applyCommand(proposed.command, &proposed.request)
		}
		return
	}
	var entry wire.ShardEntry
	if err := entry.UnmarshalVTUnsafe(data); err != nil {
		panic(fmt.Errorf("shard %d: decode committed entry: %w", s.config.Group, err))
	}
	for _, command := range entry.Commands {
		s.applyCommand(command, nil)
	}
}

// applyCommand executes command. origin is the request behind it on the leader that proposed it,
// and nil on every other replica. It affects the reply only.
func (s *Shard) applyCommand(command *wire.ShardCommand, origin *request) {
	s.counters.AppliedCommands++
	switch {
	case command.Prewrite != nil:
		result := s.applyPrewrite(command.Prewrite)
		if command.OnePhaseCommitTs != 0 && result.created != nil {
			result = s.applyOnePhase(result, command.OnePhaseCommitTs)
		}
		if origin != nil {
			s.leader.completePrewrite(*origin, result)
			if command.OnePhaseCommitTs != 0 {
				s.leader.removeOldestIntent()
			}
		}
	case command.Watermarks != nil:
		s.applyWatermarks(command.Watermarks)
	case command.LeaseEnd != 0:
		s.leaseEnd = max(s.leaseEnd, command.LeaseEnd)
		if origin != nil {
			s.leader.completeLease(command.LeaseEnd)
		}
	default:
		record, err := s.applyDecision(command)
		if origin != nil {
			s.leader.completeDecision(*origin, command, record, err)
		}
	}
}
