package multiraft

import "github.com/primakv/primakv/internal/wire"

// GetTerm implements Replica. The term is that of the last Ready.
func (r *replica) GetTerm() *wire.ReplicaTerm { return &wire.ReplicaTerm{Term: r.store.term} }
