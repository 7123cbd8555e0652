package recovery

// Position names a log entry, and so the log that ends with it.
type Position struct{ Term, Index uint64 }

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// DiskState is the state that a replica must remember.
type DiskState struct {
	ReplicaID  uint64
	Term, Vote uint64
	Last       Position // Zero if the replica is empty.
}

// Log is the persistent state of a replica, including the writes that are not durable yet.
type Log interface {
	GetCommitted() Position
	// Contradicts reports whether the log provably lacks the entry at position.
	Contradicts(position Position) bool
}
