package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// newColdHarness returns a leader that has the keys a and b on its disk only.
func newColdHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.follower.store.Put([]byte(localTag+"a"), []byte("1"), 2)
	h.follower.store.Put([]byte(localTag+"b"), []byte("2"), 2)
	h.follower.store.SetSafePoint(2) // Lets the checkpoint write them back.
	h.changeLeader()
	h.oracleCalls[0](h.leader.state.LeaseEnd()+1, nil)
	h.replicate()
	h.output = nil
	return h
}

func (h *harness) sendRead(key string) {
	body := &wire.Request_Read{Read: &wire.ReadRequest{Ts: 10, Keys: [][]byte{[]byte(localTag + key)}}}
	h.sendLabelled(key, &wire.Request{Body: body})
}

func TestReadFromTheDiskDelaysNoOtherRequest(t *testing.T) {
	h := newColdHarness(t)
	h.sendRead("a")
	h.loop.Advance(0)
	h.sendRead("b")
	h.sendRead("a")
	require.Equal(t, []string{"a: 1", "a: 1"}, h.output)
	h.loop.Advance(0)
	require.Equal(t, []string{"a: 1", "a: 1", "b: 2"}, h.output)
}

func TestReadFromTheDiskFailsAfterTheTerm(t *testing.T) {
	h := newColdHarness(t)
	h.sendRead("a")
	h.leader.StopLeading()
	h.loop.Advance(0)
	require.Equal(t, []string{"a: error NOT_LEADER"}, h.output)
}

func (h *harness) sendLabelled(label string, request *wire.Request) {
	h.labels = append(h.labels, label)
	request.Id = uint64(len(h.labels))
	h.leader.HandleCall(rpc.Call{Request: request, Responder: h})
}

func TestCounterIsReadFromTheDiskBeforeItsPrewriteIsProposed(t *testing.T) {
	h := newColdHarness(t)
	key := []byte(localTag + "counter")
	mutation := &wire.Mutation{Operation: wire.Operation_ADD, Key: key, Value: make([]byte, 8)}
	h.sendLabelled("add", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: 10, Primary: []byte(remoteTag + "primary"), Participants: []uint32{1, 2}, Mutations: []*wire.Mutation{mutation},
	}}})
	require.NotNil(t, h.leader.store.PlanPreload([][]byte{key}, 10))
	h.loop.Advance(0)
	require.Nil(t, h.leader.store.PlanPreload([][]byte{key}, 10), "%q", h.output)
	require.Empty(t, h.output)
	h.replicate()
	require.NotNil(t, h.leader.locks.GetLocks(key))
}

func TestScanFromTheDiskDelaysNoOtherRequest(t *testing.T) {
	h := newColdHarness(t)
	h.leader.store.Put([]byte(localTag+"a"), []byte("new"), 20)
	h.sendLabelled("scan", &wire.Request{Body: &wire.Request_Scan{Scan: &wire.ScanRequest{Ts: 10, Range: &wire.KeyRange{}, Limit: 10}}})
	require.Empty(t, h.output)
	h.loop.Advance(0)
	require.Equal(t, []string{"scan: a=1 b=2"}, h.output)
}

func TestValidationOfALongRangeContinuesAfterEachPause(t *testing.T) {
	for changeTS, expected := range map[uint64]string{5: "validate: ok", 11: "validate: error CONFLICT"} {
		h := newColdHarness(t)
		for index := range 3 * maxScanEntryCount {
			h.leader.store.Put(fmt.Appendf(nil, "%sc%d", localTag, index), nil, 3)
		}
		h.leader.store.Put([]byte(localTag+"d"), nil, changeTS)
		h.leader.store.Put([]byte(localTag+"e"), nil, 11)
		ranges := []*wire.KeyRange{{End: []byte(localTag + "b")}, {Start: []byte(localTag + "b"), End: []byte(localTag + "e")}}
		h.sendLabelled("validate", &wire.Request{Body: &wire.Request_Validate{Validate: &wire.ValidateRequest{StartTs: 10, CommitTs: 12, Ranges: ranges}}})
		require.Empty(t, h.output)
		h.loop.Advance(rpc.MaxWait)
		require.Contains(t, h.output[len(h.output)-1], expected)
	}
}
