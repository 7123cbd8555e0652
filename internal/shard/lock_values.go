package shard

import (
	"github.com/primakv/primakv/internal/wire"
)

// measureCommittedValues is locktable.Table.MeasureValues for the transaction that command may commit.
func (s *Shard) measureCommittedValues(command *wire.ShardCommand) (size int, isStored bool) {
	switch {
	case command.Commit != nil:
		return s.locks.MeasureValues(command.Commit.StartTs)
	case command.Finalize.GetState() == wire.TxnState_COMMITTED:
		return s.locks.MeasureValues(command.Finalize.StartTs)
	}
	return 0, false
}

// MeasureLoadedValues implements multiraft.ValueLoader.
func (s *Shard) MeasureLoadedValues(data []byte) (totalSize int) {
	if !s.locks.HasStoredValues() {
		return 0
	}
	for commands := range s.iterateCommands(data) {
		for _, command := range commands {
			if size, isStored := s.measureCommittedValues(command); isStored {
				totalSize += size
			}
		}
	}
	return totalSize
}
