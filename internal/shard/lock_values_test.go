package shard

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/shard/locktable"
	"github.com/primakv/primakv/internal/wire"
)

func beginCheckpoint(s *Shard) (finish func()) {
	write, end := s.BeginCheckpoint()
	return func() {
		batch := s.config.Space.NewBatch()
		write(batch)
		batch.Commit()
		end()
	}
}

// newMixedPrewrite has a remote primary, values that a checkpoint stores, and mutations whose values it does not.
func newMixedPrewrite(startTS keyspace.Timestamp) *wire.PrewriteRequest {
	prewrite := newRemotePrimaryPrewrite(startTS, 0)
	prewrite.Mutations = nil
	for index, size := range []int{0, largeValueSize, 1, locktable.MinStorableValueSize, 0} {
		prewrite.Mutations = append(prewrite.Mutations, &wire.Mutation{
			Operation: wire.Operation_PUT, Key: fmt.Append(nil, localTag, startTS, index), Value: bytes.Repeat([]byte{byte('a' + index)}, size),
		})
	}
	return prewrite
}

func applyCommand(t *testing.T, s *Shard, command *wire.ShardCommand) {
	data, err := (&wire.ShardEntry{Commands: []*wire.ShardCommand{command}}).MarshalVT()
	require.NoError(t, err)
	s.Apply(data, false)
}

func newFinalize(prewrite *wire.PrewriteRequest, state wire.TxnState) *wire.FinalizeRequest {
	finalize := &wire.FinalizeRequest{StartTs: prewrite.StartTs, Primary: prewrite.Primary, State: state}
	if state == wire.TxnState_COMMITTED {
		finalize.CommitTs = prewrite.StartTs + 1
	}
	return finalize
}

func countStoredLockValues(space engine.Space) (count int) {
	iterator := space.NewIterator([]byte("l"), []byte("m"))
	defer iterator.Close()
	for ok := iterator.First(); ok; ok = iterator.Next() {
		count++
	}
	return count
}

// Each step is a prewrite (p), the beginning (b) or end (e) of a checkpoint, a restart (r), a commit (c) or an abort (a).
func TestDecisionAppliesTheValuesOfItsLocksAtAnyStageOfACheckpoint(t *testing.T) {
	for _, steps := range []string{"pc", "pbce", "pbec", "pberc", "pbebec", "pberberc", "pbebce", "bpec", "bpeberc", "pbae", "pbera"} {
		t.Run(steps, func(t *testing.T) {
			h, prewrite := newHarness(t), newMixedPrewrite(10)
			s := h.follower
			var finishCheckpoint func()
			for _, step := range steps + "ber" {
				switch step {
				case 'p':
					applyCommand(t, s, &wire.ShardCommand{Prewrite: prewrite})
				case 'b':
					finishCheckpoint = beginCheckpoint(s)
				case 'e':
					finishCheckpoint()
				case 'r':
					s.Close()
					require.Zero(t, s.config.Budgets.locks.ResidentValueSize())
					s = h.openShard(s.config.Space)
				case 'c':
					applyCommand(t, s, &wire.ShardCommand{Finalize: newFinalize(prewrite, wire.TxnState_COMMITTED)})
				case 'a':
					applyCommand(t, s, &wire.ShardCommand{Finalize: newFinalize(prewrite, wire.TxnState_ABORTED)})
				}
			}
			for _, mutation := range prewrite.Mutations {
				version := s.store.Get(mutation.Key, 20)
				require.Equal(t, bytes.ContainsRune([]byte(steps), 'c'), version.Found)
				require.True(t, !version.Found || bytes.Equal(mutation.Value, version.Value), "key %q", mutation.Key)
			}
			require.Zero(t, countStoredLockValues(s.config.Space))
		})
	}
}

func TestReadOfAReleasedLockReturnsItsStoredValue(t *testing.T) {
	h, prewrite := newHarness(t), newMixedPrewrite(10)
	h.exchangeRequest("prewrite", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite.CloneVT()}})
	beginCheckpoint(h.leader)()
	h.leader.locks.ReleaseTxn(h.leader.locks.GetTxn(10), newFinalize(prewrite, wire.TxnState_COMMITTED))
	for _, mutation := range prewrite.Mutations {
		var value wire.Value
		require.Nil(t, h.leader.leader.readKey(mutation.Key, 20, &value))
		require.True(t, value.Found && bytes.Equal(mutation.Value, value.Value), "key %q", mutation.Key)
	}
}

func TestReplicaWithTooManyLocksIsFullUntilACheckpointReleasesTheirValues(t *testing.T) {
	s := newHarnessWithBudgets(t, nil, NewBudgets(testMemoryLimit)).follower
	for startTS := keyspace.Timestamp(10); !s.IsFull(); startTS++ {
		require.Less(t, startTS, keyspace.Timestamp(30))
		applyCommand(t, s, &wire.ShardCommand{Prewrite: newRemotePrimaryPrewrite(startTS, keyspace.MaxValueSize)})
	}
	require.True(t, s.NeedsCheckpoint())
	value := weak.Make(&s.locks.GetTxn(10).Prewrite.Mutations[0].Value[0])
	beginCheckpoint(s)()
	runtime.GC()
	require.Nil(t, value.Value())
	require.False(t, s.IsFull() || s.NeedsCheckpoint())
}
