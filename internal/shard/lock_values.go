package shard

import (
	"github.com/primakv/primakv/internal/wire"
)

// measureCommittedValues is locktable.Table.MeasureCommit for the transaction that command may commit.
func (s *Shard) measureCommittedValues(command *wire.ShardCommand) int {
	switch {
	case command.Commit != nil:
		return s.locks.MeasureCommit(command.Commit.StartTs)
	case command.Finalize.GetState() == wire.TxnState_COMMITTED:
		return s.locks.MeasureCommit(command.Finalize.StartTs)
	}
	return 0
}

// MeasureLoadedValues implements multiraft.ValueLoader.
func (s *Shard) MeasureLoadedValues(data []byte) (totalSize int) {
	if !s.locks.HasLargeCommits() {
		return 0
	}
	for commands := range s.iterateCommands(data) {
		for _, command := range commands {
			totalSize += s.measureCommittedValues(command)
		}
	}
	return totalSize
}
