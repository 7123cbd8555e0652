package mvcc

import (
	"testing"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/test/knownbug"
)

// The damaged range has both copies of the second block. See journal/bug-damage-to-both-copies-of-a-checkpoint.md.
func TestStoreOpensWithoutBothCopiesOfADeferredBlock(t *testing.T) {
	storage, blockKeys := storeDeferredItems(t)
	storage.CorruptRange(1, append([]byte{deferredCopyPrefix}, blockKeys[1][1:]...), blockKeys[2])
	knownbug.Expect(t, engine.CatchDamage(func() { Open(storage.Space(1), NewBudget(ampleLimit)) }))
}
