package recovery

import "github.com/primakv/primakv/internal/wire"

// Position names a log entry, and so the log that ends with it.
type Position struct{ Term, Index uint64 }

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Replica is what a State needs of its Raft replica. The log includes the writes that are not durable yet.
type Replica struct {
	ID           uint64
	GetCommitted func() Position
	LacksEntry   func(Position) bool // False for a position that the log has truncated.
	// Contradicts reports whether the log has other content for one of the entries. It is not called with nil.
	Contradicts   func(*wire.EntryChecksums) bool
	ListVoterSets func() [][]uint64 // Two in a joint configuration, and otherwise one.
	// IsDiskStale reports whether the untrusted replica has proof that it has lost durable records of its generation.
	IsDiskStale func() bool
	Send        func(*wire.RaftMessage)
}
