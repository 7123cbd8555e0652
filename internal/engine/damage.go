package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// DamageError reports that a table of one space is unreadable. The other spaces are unaffected.
//
// A read that needs the table panics with a *DamageError, because its caller may be in the middle of
// applying an entry and can only discard its state. See journal/table-damage.md.
type DamageError struct {
	Space SpaceID
	Cause error
	start []byte // The lowest key of the table, or nil if it is unknown.
}

func (e *DamageError) Error() string { return fmt.Sprintf("space %d is damaged: %v", e.Space, e.Cause) }

func (e *DamageError) Unwrap() error { return e.Cause }

// ErrMetadataLost matches the damage of a space that has no intact copy of its mirrored keys. Such a space can only be dropped.
var ErrMetadataLost = fmt.Errorf("%w: a space has no intact copy of its metadata", ErrCorrupt)

// CatchDamage runs work, and returns the *DamageError of the read that interrupted it, or nil.
func CatchDamage(work func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *DamageError:
			err = value
		default:
			panic(value)
		}
	}()
	work()
	return nil
}

// damageSet holds the first error of each damaged space, unless ErrMetadataLost follows it. It is safe for concurrent use.
type damageSet struct {
	mutex  sync.Mutex
	errors map[SpaceID]error
}

// GetDamage implements Engine.
func (d *damageSet) GetDamage(id SpaceID) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.errors[id]
}

func (d *damageSet) listDamagedSpaces() []SpaceID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.errors))
}

func (d *damageSet) addDamage(damage *DamageError) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.errors == nil {
		d.errors = map[SpaceID]error{}
	}
	if d.errors[damage.Space] == nil || errors.Is(damage, ErrMetadataLost) {
		d.errors[damage.Space] = damage
	}
}

func (d *damageSet) removeDamage(id SpaceID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.errors, id)
}
