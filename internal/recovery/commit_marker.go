package recovery

import (
	"sync/atomic"

	"github.com/primakv/primakv/internal/keyspace"
)

// CommitMarker holds, for each group, an entry that is committed and durable on this node. Unlike an entry of a Marker, it
// stays in an intact log, so a copy of any age refutes only stale disks, and may be saved in the background. Its methods
// may be called from any goroutine. A nil CommitMarker is empty.
type CommitMarker []atomic.Pointer[Position]

// GetEntry returns the last argument of SetEntry for group, or the zero Position.
func (m CommitMarker) GetEntry(group keyspace.GroupID) Position {
	if int(group) < len(m) {
		if entry := m[group].Load(); entry != nil {
			return *entry
		}
	}
	return Position{}
}

// SetEntry replaces the entry of group. m must not be nil.
func (m CommitMarker) SetEntry(group keyspace.GroupID, entry Position) { m[group].Store(&entry) }
