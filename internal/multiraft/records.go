package multiraft

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
)

// The keys of all records lie in [recordsStart, recordsEnd).
const recordsStart, recordsEnd = "\x01", "\xff"

// RecordFormat converts between the checkpoints of a state machine and records: keys and values that depend only on
// the applied entries. Ranges of records from several replicas can therefore form one checkpoint.
// A key starts with neither byte 0 nor 0xff. The methods of its results run outside the loop, one at a time.
type RecordFormat interface {
	// NewExporter returns the exporter of the checkpoint in space. It does not read space.
	NewExporter(space engine.Space) RecordExporter
	// NewImporter returns an importer into space, which is empty. It does not use space.
	NewImporter(space engine.Space) RecordImporter
}

// RecordExporter reads one checkpoint, which may be damaged.
type RecordExporter interface {
	// Export visits all records in [start, end) in ascending order. It chooses an end that yields about maxSize bytes
	// and precedes any damage, so end equals start if nothing is readable there. After the last record, end is {0xff}.
	Export(start []byte, maxSize int, visit func(key, value []byte)) (end []byte)
}

// RecordImporter writes one checkpoint. It receives all records in ascending order, and then Finish.
type RecordImporter interface {
	Import(key, value []byte)
	Finish()
}

// ChangeTracker is a StateMachine that knows which of its records change.
type ChangeTracker interface {
	// TakeChanges visits non-empty ranges that contain each record that was added, changed or deleted since the previous call, or
	// since the opening. It precedes each BeginCheckpoint. visit retains its arguments.
	TakeChanges(visit func(start, end []byte))
}

// decodeChanges maps the records of checkpoint to the index of an entry after which they have not changed.
func decodeChanges(checkpoint *wire.ReplicaState) keyspace.ChangeMap {
	if len(checkpoint.Changes) == 0 {
		return keyspace.NewChangeMap(checkpoint.AppliedIndex)
	}
	changes := make(keyspace.ChangeMap, len(checkpoint.Changes))
	for index, step := range checkpoint.Changes {
		changes[index] = keyspace.ChangeStep{Start: step.Start, Version: step.Index}
	}
	return changes
}

// takeChanges returns the Changes of a checkpoint that begins now.
func (r *replica) takeChanges() (steps []*wire.ChangeStep) {
	tracker, ok := r.machine.wrapped.(ChangeTracker)
	if !ok {
		return nil
	}
	changes := decodeChanges(r.store.checkpoint)
	tracker.TakeChanges(func(start, end []byte) { changes.MarkRange(start, end, r.applied.AppliedIndex) })
	for _, step := range changes {
		steps = append(steps, &wire.ChangeStep{Start: step.Start, Index: step.Version})
	}
	return steps
}
