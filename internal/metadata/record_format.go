package metadata

import (
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/multiraft"
)

// recordKey is the key of a checkpoint's only record, whose value is the whole state.
const recordKey = "state"

// RecordFormat implements multiraft.RecordFormat for the checkpoints of a Group. A Group is no multiraft.ChangeTracker,
// so an assembly accepts the record only from a checkpoint at its target index.
type RecordFormat struct{}

// NewExporter implements multiraft.RecordFormat.
func (RecordFormat) NewExporter(space engine.Space) multiraft.RecordExporter {
	return recordExporter{space}
}

// NewImporter implements multiraft.RecordFormat.
func (RecordFormat) NewImporter(space engine.Space) multiraft.RecordImporter {
	return recordImporter{space}
}

type recordExporter struct{ space engine.Space }

// Export implements multiraft.RecordExporter. The checkpoint of a new group has no record.
func (e recordExporter) Export(start []byte, _ int, visit func(key, value []byte)) (end []byte) {
	var state []byte
	var found bool
	if string(start) <= recordKey && engine.CatchDamage(func() { state, found = stateKey.Get(e.space) }) != nil {
		return start
	}
	if found {
		visit([]byte(recordKey), state)
	}
	return []byte{0xff}
}

type recordImporter struct{ space engine.Space }

// Import implements multiraft.RecordImporter.
func (i recordImporter) Import(_, state []byte) {
	batch := i.space.NewBatch()
	stateKey.Set(batch, state)
	batch.Commit()
}

// Finish implements multiraft.RecordImporter.
func (recordImporter) Finish() {}
