package shard

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

func addUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return message
}

func requireUnsupportedFormat(t *testing.T, expected string, work func()) {
	t.Helper()
	defer func() {
		err, _ := recover().(error)
		require.ErrorIs(t, err, wire.ErrUnsupportedFormat)
		require.ErrorContains(t, err, expected)
	}()
	work()
}

func TestFollowerStopsAtUnknownContent(t *testing.T) {
	key := []byte(localTag + "k")
	for expected, edit := range map[string]func(*wire.ShardEntry){
		"ShardEntry has the unknown field 999":       func(e *wire.ShardEntry) { addUnknownField(e) },
		"ShardCommand has the unknown field 999":     func(e *wire.ShardEntry) { e.Commands[0] = addUnknownField(new(wire.ShardCommand)) },
		"ShardCommand is empty":                      func(e *wire.ShardEntry) { e.Commands[0] = new(wire.ShardCommand) },
		"PrewriteRequest has the unknown field 999":  func(e *wire.ShardEntry) { addUnknownField(e.Commands[0].Prewrite) },
		"Mutation has the unknown field 999":         func(e *wire.ShardEntry) { addUnknownField(e.Commands[0].Prewrite.Mutations[0]) },
		"Mutation.operation has the unknown value 9": func(e *wire.ShardEntry) { e.Commands[0].Prewrite.Mutations[0].Operation = 9 },
		"the cluster was finalized at version": func(e *wire.ShardEntry) {
			e.Commands[0] = &wire.ShardCommand{ClusterVersion: clusterversion.Latest + 1}
		},
	} {
		t.Run(expected, func(t *testing.T) {
			follower := newHarness(t).follower
			entry := &wire.ShardEntry{Commands: []*wire.ShardCommand{{OnePhaseCommitTs: 257, Prewrite: &wire.PrewriteRequest{
				StartTs: 256, Primary: key, Participants: []uint32{follower.config.Group}, Mutations: []*wire.Mutation{{Key: key, Value: []byte("v")}},
			}}}}
			edit(entry)
			data, err := entry.MarshalVT()
			require.NoError(t, err)
			requireUnsupportedFormat(t, expected, func() { follower.Apply(data, false) })
			require.Equal(t, wire.TxnState_NONE, follower.state.GetRecord(256).State)
			require.False(t, follower.store.Get(key, math.MaxUint64).Found)
		})
	}
}

func TestCheckpointWithUnknownContentIsRefused(t *testing.T) {
	for expected, state := range map[string]*wire.ShardState{
		"ShardState has the unknown field 999":       addUnknownField(new(wire.ShardState)),
		"Mutation.operation has the unknown value 9": {Prepared: []*wire.PrewriteRequest{{Mutations: []*wire.Mutation{{Operation: 9}}}}},
		"the cluster was finalized at version":       {ClusterVersion: clusterversion.Latest + 1},
	} {
		h := newHarness(t)
		encoded, err := state.MarshalVT()
		require.NoError(t, err)
		write, end := h.follower.store.BeginCheckpoint(encoded)
		batch := h.follower.config.Space.NewBatch()
		write(batch)
		batch.Commit()
		end()
		requireUnsupportedFormat(t, expected, func() { h.openShard(h.follower.config.Space) })
	}
}
