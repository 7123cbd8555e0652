// Package wal is the write-ahead log that all replicas of a node share: checksummed records in
// recycled segment files with group sync, or a deterministic in-memory equivalent for tests.
//
// Operations other than TryRead and Verify return no errors. A node cannot continue after a failed write or sync, so the log
// reports one to the failure handler that it was opened with, which does not return.
package wal

// Position identifies a record. Positions rise in append order, also across restarts, and the
// difference of two approximates the bytes between them.
type Position uint64

// MaxCopiedPartSize is the size, in bytes, above which Log.Append may retain a part of a record.
const MaxCopiedPartSize = 1 << 20

// Log is an append-only sequence of records. It is safe for concurrent use.
//
// A crash keeps a prefix of the records, which includes all that preceded the last completed Sync.
type Log interface {
	// Replay visits the retained records in order. It may be called only before the first Append.
	// It may also visit released records, provided that it visits all records after them. record
	// is valid only during the call.
	Replay(visit func(position Position, record []byte))
	// Append queues the concatenation of parts as one record, without blocking. It copies the parts of at most
	// MaxCopiedPartSize bytes. A larger one must not change until the record is durable.
	Append(parts ...[]byte) Position
	// Sync calls done once all records appended so far are durable. The callbacks run in the order
	// of the calls, on any goroutine, and delay the next sync while they run.
	Sync(done func())
	// Read returns a record that is durable and not released. It may block on the disk.
	Read(position Position) []byte
	// TryRead is Read, except that it returns an ErrCorrupt for a damaged record. The log stays usable.
	TryRead(position Position) ([]byte, error)
	// GetDamageEnd returns the position whose Release discards the damaged records that TryRead or Verify has found.
	// It is 0 without such records, and for a moment after the discovery of one.
	GetDamageEnd() Position
	// Verify reads all that is durable and retained from the device, and returns an ErrCorrupt at damage. It blocks on the disk,
	// and the log stays usable after any result.
	Verify() error
	// Release lets the log discard the records below position.
	Release(position Position)
	// End returns a position above all records so far and at most that of the next.
	End() Position
	// HasLostRecords reports whether there is evidence that damage has removed synced records from the end of the
	// log. It stays true across restarts, until ClearLostRecords.
	HasLostRecords() bool
	// TakeNewLoss returns true once if the opening of the log has proven such a loss, rather than read an earlier report.
	TakeNewLoss() bool
	// ClearLostRecords must follow the durable replacement of those records. It does not block, so a crash may undo it.
	ClearLostRecords()
}
