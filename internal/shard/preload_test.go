package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/rpc"
)

// newColdHarness returns a leader that has the keys a and b on its disk only.
func newColdHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.follower.store.Put([]byte(localTag+"a"), []byte("1"), 2)
	h.follower.store.Put([]byte(localTag+"b"), []byte("2"), 2)
	h.follower.store.SetSafePoint(2) // Lets the checkpoint write them back.
	h.changeLeader()
	h.oracleCalls[0](h.leader.leaseEnd+1, nil)
	h.replicate()
	h.output = nil
	return h
}

func (h *harness) sendRead(key string) {
	h.labels = append(h.labels, key)
	body := &wire.Request_Read{Read: &wire.ReadRequest{Ts: 10, Keys: [][]byte{[]byte(localTag + key)}}}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: uint64(len(h.labels)), Body: body}, Responder: h})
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
