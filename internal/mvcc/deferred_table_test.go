package mvcc

import (
	"testing"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/test/knownbug"
)

// A damaged footer or index makes all blocks of a table unreadable, and the parity rebuilds at most parityGroupCount.
func TestStoreOpensWithoutTheTableOfItsDeferredBlocks(t *testing.T) {
	storage, _ := storeDeferredItems(t)
	storage.CorruptRange(1, makeKey(deferredPrefix), makeKey(deferredPrefix+1))
	knownbug.Expect(t, engine.CatchDamage(func() { Open(storage.Space(1), NewBudget(ampleLimit)) }))
}
