package recovery

// A replica that starts empty may have the ID of a lost disk. Its first snapshot gives it data, but not yet all that the lost disk
// has acknowledged. It therefore counts as empty until its log reaches the rebuild target: the end of the log of the leader
// that has accepted it, which has every committed entry. Comparing positions spares a write at the end of the rebuild.

// IsRebuilding reports whether the replica has started empty, and has yet to reach its rebuild target.
func (s *State) IsRebuilding() bool { return !s.IsTrusted() && s.written.IsBefore(s.rebuildTarget) }

// GetRebuildTarget returns what the caller must store with each snapshot. It is zero unless the replica has started empty.
func (s *State) GetRebuildTarget() Position { return s.rebuildTarget }

// SetRebuildTarget takes the stored target after a start, or zero in a new generation, in whose elections the lost disk has promised nothing.
func (s *State) SetRebuildTarget(target Position) { s.rebuildTarget = target }
