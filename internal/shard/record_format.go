package shard

import (
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/multiraft"
	"github.com/primakv/primakv/internal/mvcc"
)

// RecordFormat implements multiraft.RecordFormat for the checkpoints of a Shard.
type RecordFormat struct{}

// NewExporter implements multiraft.RecordFormat.
func (RecordFormat) NewExporter(space engine.Space) multiraft.RecordExporter {
	return mvcc.NewExporter(space)
}

// NewImporter implements multiraft.RecordFormat.
func (RecordFormat) NewImporter(space engine.Space) multiraft.RecordImporter {
	return mvcc.NewImporter(space)
}

var _ multiraft.ChangeTracker = (*Shard)(nil)

// TakeChanges implements multiraft.ChangeTracker.
func (s *Shard) TakeChanges(visit func(start, end []byte)) { s.store.TakeChanges(visit) }
