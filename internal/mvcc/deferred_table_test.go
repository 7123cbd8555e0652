package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

// A damaged footer or index makes all entries of a table unreadable.
func TestStoreOpensWithoutTheTableOfItsDeferredBlocks(t *testing.T) {
	storage, _ := storeDeferredItems(t)
	for _, prefix := range []byte{deferredCopyPrefix, deferredPrefix, deferredCountPrefix} {
		storage.CorruptRange(1, makeKey(prefix), makeKey(prefix+1))
		requireDeferredItems(t, storage.Space(1))
	}
}

func TestCopiesOfAnEarlierCheckpointReplaceNoDeferredBlock(t *testing.T) {
	storage, _ := storeDeferredItems(t)
	earlier := storage.Clone().Space(1)
	store, _ := Open(storage.Space(1), NewBudget(4<<20))
	store.Put(formatKey(1), []byte("new"), 3)
	runCheckpoint(store)
	batch := storage.Space(1).NewBatch()
	batch.DeleteRange(makeKey(deferredCopyPrefix), makeKey(deferredCopyPrefix+1))
	engine.ScanIntact(earlier, makeKey(deferredCopyPrefix), makeKey(deferredCopyPrefix+1), func(key, value []byte) bool {
		batch.Set(key, value)
		return true
	})
	batch.Commit()
	storage.CorruptRange(1, makeKey(deferredPrefix), makeKey(deferredPrefix+1))
	require.Error(t, engine.CatchDamage(func() { Open(storage.Space(1), NewBudget(ampleLimit)) }))
}
