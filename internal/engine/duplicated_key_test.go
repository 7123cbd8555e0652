package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedKeyWithoutCopyIsNotReportedAbsent(t *testing.T) {
	storage, key := NewMemory(), DuplicatedKey{Primary: []byte("a"), Copy: []byte("b")}
	setKey(storage.Space(1), "a")
	storage.CorruptRange(1, key.Primary, key.Copy)
	require.Error(t, CatchDamage(func() { key.Get(storage.Space(1)) }))
}
