package shard

import (
	"fmt"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/wire"
)

// RecordFormat implements multiraft.RecordFormat for the checkpoints of a Shard.
type RecordFormat struct{}

// NewExporter implements multiraft.RecordFormat.
func (RecordFormat) NewExporter(space engine.Space) multiraft.RecordExporter {
	return mvcc.NewExporter(space)
}

// NewImporter implements multiraft.RecordFormat.
func (RecordFormat) NewImporter(space engine.Space) multiraft.RecordImporter {
	return recordImporter{mvcc.NewImporter(space)}
}

// recordImporter verifies that the records, which come from several replicas, fit together.
type recordImporter struct{ *mvcc.Importer }

// Finish panics with an *engine.DamageError if the checkpoint lacks a value that one of its locks needs.
func (i recordImporter) Finish() {
	i.Importer.Finish()
	state := new(wire.ShardState)
	if err := state.UnmarshalVTUnsafe(i.GetState()); err != nil {
		panic(fmt.Errorf("decode the assembled checkpoint: %w", err))
	}
	for _, stored := range state.StoredValues {
		for _, index := range stored.MutationIndexes {
			if !i.HasLockValue(stored.StartTs, index) {
				panic(&engine.DamageError{Cause: fmt.Errorf("the assembled checkpoint lacks the value of mutation %d of txn %d", index, stored.StartTs)})
			}
		}
	}
}

var _ multiraft.ChangeTracker = (*Shard)(nil)

// TakeChanges implements multiraft.ChangeTracker.
func (s *Shard) TakeChanges(visit func(start, end []byte)) {
	s.locks.StoreValues() // They are changes of the checkpoint that follows.
	s.store.TakeChanges(visit)
}

var _ multiraft.WriteCounter = (*Shard)(nil)

// GetCountedRange implements multiraft.WriteCounter.
func (*Shard) GetCountedRange() (start, end []byte) { return mvcc.GetHistoryRange() }

// GetWriteCount implements multiraft.WriteCounter.
func (s *Shard) GetWriteCount() uint64 { return s.store.GetWriteCount() }
