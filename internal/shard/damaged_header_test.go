package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/wire"
)

func TestOnlyReplicaOpensWithDamagedHeader(t *testing.T) {
	h, storage := newHarness(t), engine.NewMemory()
	s := h.openShard(storage.Space(1))
	committed, prepared := newPutPrewrite(10, 1), newPutPrewrite(20, 1)
	applyCommand(t, s, &wire.ShardCommand{Prewrite: committed, OnePhaseCommitTs: 11})
	require.Zero(t, s.Report().LockCount)
	beginCheckpoint(s)()
	storage.CorruptRange(1, []byte("m"), []byte("n"))
	require.NoError(t, engine.CatchDamage(func() { s = h.openShard(storage.Space(1)) }))
	require.True(t, s.store.Get(committed.Mutations[0].Key, 11).Found)

	applyCommand(t, s, &wire.ShardCommand{Prewrite: prepared})
	beginCheckpoint(s)()
	require.NoError(t, engine.CatchDamage(func() { s = h.openShard(storage.Space(1)) }))
	require.NotNil(t, s.locks.GetTxn(20), "the lock of the second checkpoint")
}
