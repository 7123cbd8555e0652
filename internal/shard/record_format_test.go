package shard

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// assembleCheckpoint imports the records of source whose keys satisfy isIncluded.
func assembleCheckpoint(source engine.Space, isIncluded func(key []byte) bool) (assembled engine.Space, err error) {
	assembled = engine.NewMemory().Space(1)
	exporter, importer := RecordFormat{}.NewExporter(source), RecordFormat{}.NewImporter(assembled)
	for cursor := []byte{1}; cursor[0] != 0xff; {
		cursor = exporter.Export(cursor, math.MaxInt, func(key, value []byte) {
			if isIncluded(key) {
				importer.Import(key, value)
			}
		})
	}
	return assembled, engine.CatchDamage(importer.Finish)
}

func TestCommitAfterAssemblyAppliesStoredLockValues(t *testing.T) {
	h, prewrite := newHarness(t), newMixedPrewrite(10)
	applyCommand(t, h.follower, &wire.ShardCommand{Prewrite: prewrite})
	beginCheckpoint(h.follower)()
	assembled, err := assembleCheckpoint(h.follower.config.Space, func([]byte) bool { return true })
	require.NoError(t, err)

	s := h.openShard(assembled)
	applyCommand(t, s, &wire.ShardCommand{Finalize: newFinalize(prewrite, wire.TxnState_COMMITTED)})
	for _, mutation := range prewrite.Mutations {
		version := s.store.Get(mutation.Key, 20)
		require.True(t, version.Found && bytes.Equal(mutation.Value, version.Value), "key %q", mutation.Key)
	}
}

func TestImporterRefusesCheckpointThatLacksLockValues(t *testing.T) {
	s := newHarness(t).follower
	applyCommand(t, s, &wire.ShardCommand{Prewrite: newMixedPrewrite(12)})
	beginCheckpoint(s)()
	_, err := assembleCheckpoint(s.config.Space, func(key []byte) bool { return key[0] != 'l' })
	require.ErrorContains(t, err, "lacks the value of mutation 1 of txn 12")
}

func TestChangesOfCheckpointCoverExactlyItsAddedAndRemovedLockValues(t *testing.T) {
	s, prewrite := newHarness(t).follower, newMixedPrewrite(10)
	// checkpointChangesLockValues takes a checkpoint as a replica does.
	checkpointChangesLockValues := func() bool {
		changes := keyspace.NewChangeMap(0)
		s.TakeChanges(func(start, end []byte) { changes.MarkRange(start, end, 1) })
		beginCheckpoint(s)()
		changed, found := changes.FindChange([]byte("l"), 0)
		return found && changed[0] == 'l'
	}
	applyCommand(t, s, &wire.ShardCommand{Prewrite: prewrite})
	require.True(t, checkpointChangesLockValues())
	require.False(t, checkpointChangesLockValues())
	applyCommand(t, s, &wire.ShardCommand{Finalize: newFinalize(prewrite, wire.TxnState_ABORTED)})
	require.True(t, checkpointChangesLockValues())
	require.False(t, checkpointChangesLockValues())
}
