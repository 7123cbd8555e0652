package shard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/internal/wire"
)

const randomKeyCount = 40

func formatRandomKey(index int) []byte { return fmt.Appendf(nil, "%s%02d", localTag, index) }

// commandGenerator returns prewrites of all kinds, their repeats and decisions, and watermarks.
type commandGenerator struct {
	random    *rand.Rand
	now       keyspace.Timestamp
	prewrites []*wire.PrewriteRequest
}

func (g *commandGenerator) drawCommand() *wire.ShardCommand {
	g.now += 10
	choice := g.random.IntN(10)
	if choice < 4 || len(g.prewrites) == 0 {
		return g.drawPrewrite()
	}
	prewrite := g.prewrites[max(len(g.prewrites)-1-g.random.IntN(6), 0)]
	switch choice {
	case 4:
		return &wire.ShardCommand{Watermarks: &wire.Watermarks{SafePoint: g.now - min(g.now, 100)}}
	case 5:
		return &wire.ShardCommand{Prewrite: prewrite}
	case 6:
		return &wire.ShardCommand{Abort: &wire.AbortRequest{StartTs: prewrite.StartTs, Primary: prewrite.Primary}}
	}
	return &wire.ShardCommand{Commit: &wire.CommitRequest{StartTs: prewrite.StartTs, Primary: prewrite.Primary, CommitTs: g.now}}
}

func (g *commandGenerator) drawPrewrite() *wire.ShardCommand {
	prewrite := newPutPrewrite(g.now-min(g.now-1, 10*g.random.Uint64N(5)+uint64(len(g.prewrites)%10)), 0)
	prewrite.Mutations = nil
	indexes := map[int]bool{}
	for range 1 + g.random.IntN(3) {
		indexes[g.random.IntN(randomKeyCount)] = true
	}
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		mutation := &wire.Mutation{Operation: wire.Operation_PUT, Key: formatRandomKey(index), Value: binary.LittleEndian.AppendUint64(nil, g.now)}
		switch g.random.IntN(5) {
		case 0:
			mutation.Operation = wire.Operation_ADD
		case 1:
			mutation.Value = append(mutation.Value, make([]byte, lockbudget.MinLargeSize)...)
		case 2:
			mutation.Blind = true
		case 3:
			mutation.Operation, mutation.Value = wire.Operation_DELETE, nil
		}
		prewrite.Mutations = append(prewrite.Mutations, mutation)
	}
	prewrite.Primary = prewrite.Mutations[0].Key
	g.prewrites = append(g.prewrites, prewrite)
	return &wire.ShardCommand{Prewrite: prewrite, OnePhaseCommitTs: g.now * g.random.Uint64N(2)}
}

func newReadRequest(key []byte) *wire.Request {
	return &wire.Request{Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: 1, Keys: [][]byte{key}}}}
}

// describeKey returns the value of key at ts, and the transactions that lock it.
func describeKey(s *Shard, key []byte, ts keyspace.Timestamp) string {
	description := fmt.Sprint(s.store.Get(key, ts))
	for held := s.locks.GetLocks(key); held != nil; held = held.Next() {
		description += fmt.Sprint(" ", held.Txn.Prewrite.StartTs)
	}
	return description
}

func TestStateThatSkippedCommandsLeaveReadableIsExact(t *testing.T) {
	skippingCount, servedCount := 0, 0
	for seed := range uint64(200) {
		h, storage := newHarness(t), engine.NewMemory()
		generator := &commandGenerator{random: rand.New(rand.NewPCG(seed, 0))}
		intact := h.openShard(storage.Space(1))
		for range 100 {
			applyCommand(t, intact, generator.drawCommand())
		}
		beginCheckpoint(intact)()
		var storedKeys [][]byte
		engine.ScanIntact(storage.Space(1), []byte("d"), []byte("u"), func(key, _ []byte) bool {
			if key[0] != 'm' { // Open needs the manifest.
				storedKeys = append(storedKeys, slices.Clone(key))
			}
			return true
		})
		storage = storage.Clone()
		damagedKey := storedKeys[generator.random.IntN(len(storedKeys))]
		storage.CorruptRange(1, damagedKey, keyspace.Successor(damagedKey))
		damaged := h.openShard(storage.Space(1))
		damaged.AllowSkipping()
		for range 40 {
			command := generator.drawCommand()
			applyCommand(t, intact, command)
			require.NoError(t, engine.CatchDamage(func() { applyCommand(t, damaged, command) }), "seed %d", seed)
		}
		if !damaged.HasSkipped() {
			continue
		}
		skippingCount++
		require.LessOrEqual(t, damaged.Report().RecordFloor, intact.Report().RecordFloor)
		require.NotNil(t, damaged.state.CheckSkipped(&wire.Request{Body: &wire.Request_Prewrite{Prewrite: newPutPrewrite(generator.now, 1)}}))
		for index := range randomKeyCount {
			key := formatRandomKey(index)
			scan := &wire.ScanRequest{Range: &wire.KeyRange{Start: key, End: formatRandomKey(index + 1)}}
			err := damaged.state.CheckSkipped(newReadRequest(key))
			require.Equal(t, err, damaged.state.CheckSkipped(&wire.Request{Body: &wire.Request_Scan{Scan: scan}}))
			if err == nil {
				_ = engine.CatchDamage(func() { // The damaged entry itself stays unreadable.
					require.Equal(t, describeKey(intact, key, generator.now), describeKey(damaged, key, generator.now), "seed %d, key %q", seed, key)
					servedCount++
				})
			}
		}
		for _, prewrite := range generator.prewrites {
			if damaged.state.CheckSkipped(&wire.Request{Body: &wire.Request_GetStatus{GetStatus: &wire.GetStatusRequest{StartTs: prewrite.StartTs}}}) == nil {
				_ = engine.CatchDamage(func() {
					expected, actual := intact.state.GetRecord(prewrite.StartTs), damaged.state.GetRecord(prewrite.StartTs)
					require.True(t, expected.State == actual.State && expected.CommitTS == actual.CommitTS, "seed %d, txn %d", seed, prewrite.StartTs)
				})
			}
		}
	}
	require.Greater(t, skippingCount, 20)
	require.Greater(t, servedCount, skippingCount*randomKeyCount/2)
}

// startLeaderWithUnreadableLockValue returns a harness whose leader has applied the commit of prewrite without the value of mutation 1.
func startLeaderWithUnreadableLockValue(t *testing.T) (*harness, *wire.PrewriteRequest) {
	h, storage, prewrite := newHarness(t), engine.NewMemory(), newMixedPrewrite(10)
	s := h.openShard(storage.Space(1))
	applyCommand(t, s, &wire.ShardCommand{Prewrite: prewrite})
	beginCheckpoint(s)()
	damagedKey := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("l"), 10), 1)
	storage.CorruptRange(1, damagedKey, keyspace.Successor(damagedKey))
	s.AllowSkipping()
	require.NoError(t, engine.CatchDamage(func() {
		applyCommand(t, s, &wire.ShardCommand{Finalize: newFinalize(prewrite, wire.TxnState_COMMITTED)})
	}))

	h.leader = s
	s.StartLeading()
	h.oracleCalls[0](100, nil)
	h.replicate()
	return h, prewrite
}

func TestUnreadableLockValueLeavesOtherKeysReadable(t *testing.T) {
	h, prewrite := startLeaderWithUnreadableLockValue(t)
	for index, mutation := range prewrite.Mutations {
		request := newReadRequest(mutation.Key)
		request.GetRead().Ts = 20
		output := h.exchangeRequest("read", request)
		if index == 1 {
			require.Equal(t, []string{"read: error UNAVAILABLE"}, output)
		} else {
			require.NotContains(t, fmt.Sprint(output), "error")
			require.Equal(t, string(mutation.Value), string(h.leader.store.Get(mutation.Key, 20).Value))
		}
	}
}
