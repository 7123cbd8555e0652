package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// A read that got BLOCKED would be repeated behind the later reads of its connection.
func TestReadsOfASlowConnectionKeepTheirOrder(t *testing.T) {
	h, connection := newHarness(t), &boundedResponder{}
	h.delaysReads = true
	var responseIDs []uint64
	for id := range uint64(3) {
		read := &wire.ReadRequest{Ts: 20, Keys: [][]byte{[]byte(localTag)}}
		responder := observedResponder{connection, func(response *wire.Response) {
			require.Nil(t, response.Error)
			responseIDs = append(responseIDs, response.Id)
		}}
		h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: id + 1, Group: h.leader.config.Group, Body: &wire.Request_Read{Read: read}}, Responder: responder})
	}
	for h.replicate(); connection.capacity <= 3; connection.capacity++ {
		h.loop.Advance(rpc.MaxWait + 2*sweepInterval)
	}
	require.Equal(t, []uint64{1, 2, 3}, responseIDs)
}

type observedResponder struct {
	*boundedResponder
	observe func(*wire.Response)
}

func (r observedResponder) Respond(response *wire.Response) {
	r.observe(response)
	r.boundedResponder.Respond(response)
}
