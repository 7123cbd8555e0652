package shard

import (
	"fmt"

	"github.com/primakv/primakv/api/wire"
)

// Apply implements multiraft.StateMachine.
func (s *Shard) Apply(data []byte, isLocal bool) {
	var entry proposal
	if isLocal {
		entry = *s.leader.proposals.entries[0]
		defer s.leader.proposals.removeOldest()
	} else {
		var decoded wire.ShardEntry
		if err := decoded.UnmarshalVTUnsafe(data); err != nil {
			panic(fmt.Errorf("shard %d: decode committed entry: %w", s.config.Group, err))
		}
		entry.commands = decoded.Commands
	}
	for index, command := range entry.commands {
		if index%prefetchCommandCount == 0 {
			s.prefetch(entry.commands[index:min(index+prefetchCommandCount, len(entry.commands))])
		}
		var origin *request
		if isLocal {
			origin = &entry.origins[index]
			s.recordWriteLatency(command, origin)
		}
		s.applyCommand(command, origin)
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
