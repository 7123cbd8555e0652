package engine

import (
	"bytes"
	"errors"
)

var errSimulatedDamage = errors.New("simulated checksum mismatch")

// Corrupt makes the entries of the space id from start onward unreadable, until the space is dropped.
// As on disk, the damage is unknown until a read or Scrub finds it, and again after a crash.
func (m *Memory) Corrupt(id SpaceID, start []byte) { m.CorruptRange(id, start, nil) }

// CorruptRange is Corrupt for the entries in [start, end). A nil end means no upper bound.
func (m *Memory) CorruptRange(id SpaceID, start, end []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.corruptions[id] = corruption{engine: m, id: id, start: start, end: end}
}

// EndCorruption makes the space id readable again, as after a transient I/O error.
func (m *Memory) EndCorruption(id SpaceID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.corruptions, id)
	m.removeDamage(id)
}

// Scrub finds all damage.
func (m *Memory) Scrub() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id := range m.corruptions {
		m.addDamage(&DamageError{Space: id, Cause: errSimulatedDamage})
	}
}

// VerifyManifest implements Engine. Memory has no manifest.
func (m *Memory) VerifyManifest() error { return nil }

// VerifySpace implements Engine. It ends before it returns.
func (m *Memory) VerifySpace(id SpaceID) <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isCorrupt := m.corruptions[id]; isCorrupt {
		m.addDamage(&DamageError{Space: id, Cause: errSimulatedDamage})
	}
	done := make(chan struct{})
	close(done)
	return done
}

// corruption is the unreadable part of a space. The zero value is none.
type corruption struct {
	engine *Memory
	id     SpaceID
	start  []byte
	end    []byte
}

// checkRead returns only if the entry with key is readable.
func (c corruption) checkRead(key []byte) {
	if c.engine != nil && bytes.Compare(key, c.start) >= 0 && (c.end == nil || bytes.Compare(key, c.end) < 0) && !isMirrored(c.id, key) {
		damage := &DamageError{Space: c.id, Cause: errSimulatedDamage, start: c.start}
		c.engine.addDamage(damage)
		panic(damage)
	}
}

// withCorruptionsOf returns m, a new copy of original.
func (m *Memory) withCorruptionsOf(original *Memory) *Memory {
	m.corruptions = map[SpaceID]corruption{}
	for id, copied := range original.corruptions {
		m.CorruptRange(id, copied.start, copied.end)
	}
	return m
}

// LoseMetadata marks the space id as Pebble does at opening if neither copy of its mirrored keys is intact.
func (m *Memory) LoseMetadata(id SpaceID) {
	m.addDamage(&DamageError{Space: id, Cause: ErrMetadataLost})
}
