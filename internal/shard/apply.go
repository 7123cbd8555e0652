package shard

import (
	"fmt"
	"iter"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// Apply implements multiraft.StateMachine.
func (s *Shard) Apply(data []byte, isLocal bool) { s.applyEntry(data, isLocal, s.config.Loop.Now()) }

// ApplyInBackground implements multiraft.BackgroundApplier.
func (s *Shard) ApplyInBackground(data []byte, now time.Duration) bool {
	s.backgroundMutex.Lock()
	defer s.backgroundMutex.Unlock()
	if s.IsFull() {
		return false
	}
	s.applyEntry(data, false, now)
	return true
}

func (s *Shard) applyEntry(data []byte, isLocal bool, now time.Duration) {
	s.appliedAt = now
	if isLocal {
		proposals := &s.leader.proposals
		proposals.progress.recordEntry(len(data), now)
		proposals.endMerging(proposals.entries[0])
		s.applyProposal(proposals.entries[0])
		if proposals.removeOldest(); len(s.leader.queue.deferred) > 0 {
			s.leader.wake(&s.leader.queue.deferred)
		}
	} else {
		s.applyEncoded(data)
	}
	s.locks.EndEntry()
}

func (s *Shard) applyProposal(entry *proposal) {
	for index, command := range entry.commands {
		if index%prefetchCommandCount == 0 {
			commands := entry.commands[index:min(index+prefetchCommandCount, len(entry.commands))]
			prefetchOrigins(commands, entry.origins[index:])
			s.prefetchCommands(commands)
		}
		s.recordWriteLatency(command, &entry.origins[index])
		s.applyCommand(command, &entry.origins[index])
	}
}

func (s *Shard) applyEncoded(entry []byte) {
	for commands := range s.iterateCommands(entry) {
		s.prefetchCommands(commands)
		for _, command := range commands {
			s.applyOrSkipCommand(command)
		}
	}
}

// iterateCommands yields the commands of a committed entry in batches, each of which is valid until the next.
func (s *Shard) iterateCommands(entry []byte) iter.Seq[[]*wire.ShardCommand] {
	return func(yield func([]*wire.ShardCommand) bool) {
		for len(entry) > 0 {
			commands, rest, err := s.commandBuffer.DecodeBatch(entry, prefetchCommandCount)
			if err != nil {
				panic(fmt.Errorf("shard %d: decode committed entry: %w", s.config.Group, err))
			}
			if entry = rest; !yield(commands) {
				break
			}
		}
		s.commandBuffer.Reset()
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
		if origin != nil {
			origin.Reply(s.newFenceResponse())
		}
	case command.ClusterVersion != 0:
		s.applyClusterVersion(command.ClusterVersion)
	case command.Seal != nil:
		s.appliedSeal = command.Seal
		if origin != nil {
			s.leader.completeSeal(*origin)
		}
	case command.SettledTxn != nil:
		s.applySettledTxn(command.SettledTxn)
	case command.RegisteredRead != nil:
		s.applyRegisteredRead(command.RegisteredRead, origin)
	case command.IdleTimes != nil:
		s.locks.SetIdleTimes(command.IdleTimes)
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
