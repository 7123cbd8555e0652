package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// trackingSpace counts its open iterators, each of which would retain all obsolete tables of an engine.
type trackingSpace struct {
	engine.Space
	openCount int
}

type trackedIterator struct {
	engine.Iterator
	space *trackingSpace
}

func (s *trackingSpace) NewIterator(start, end []byte) engine.Iterator {
	s.openCount++
	return trackedIterator{s.Space.NewIterator(start, end), s}
}

func (i trackedIterator) Close() {
	i.space.openCount--
	i.Iterator.Close()
}

func TestInterruptedOpenLeaksNothing(t *testing.T) {
	storage, budget := engine.NewMemory(), NewBudget(ampleLimit)
	space := &trackingSpace{Space: storage.Space(1)}
	store, _ := Open(space, budget)
	store.Put([]byte("key"), nil, 1)
	store.SetSafePoint(1)
	runCheckpoint(store)
	store.Close()

	storage.Corrupt(1, nil)
	require.Error(t, engine.CatchDamage(func() { Open(space, budget) }))
	require.Zero(t, space.openCount)
	require.Zero(t, budget.storeCount.Load())
}
