package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvariantChecksDetectEachKindOfViolation(t *testing.T) {
	key := []byte("key")
	for name, violate := range map[string]func(*Store){
		"arena":      func(s *Store) { s.cache.find(key).status = statusClean },
		"hash index": func(s *Store) { s.cache.hashed.remove(key, s.cache.addresses[s.cache.find(key).slot]) },
		"ordered index": func(s *Store) {
			position := s.cache.ordered.seek(key)
			position.markEmpty(1)
		},
		"undo log": func(s *Store) { s.undo.resident = nil },
		"outcomes": func(s *Store) { s.primaryOutcomes.blocks = nil },
		"budget":   func(s *Store) { s.budget.usage.Add(-1) },
	} {
		store, _ := openStore(ampleLimit)
		store.Put(key, nil, 1)
		store.PutOutcome(Outcome{StartTS: 1, IsPrimary: true})
		store.checkInvariants()
		violate(store)
		require.Panics(t, store.checkInvariants, name)
	}
}
