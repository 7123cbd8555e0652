package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// newBatchRead returns a read above minDroppableSize.
func newBatchRead(ts uint64) *wire.Request {
	read := &wire.ReadRequest{Ts: ts}
	for index := range 100 {
		read.Keys = append(read.Keys, fmt.Append(nil, localTag, "unrelated", index))
	}
	return &wire.Request{Body: &wire.Request_Read{Read: read}}
}

func TestWritesInTheWaitQueueLeaveRoomForBatchReadsOfOtherKeys(t *testing.T) {
	h, key := newHarnessWithBudgets(t, NewBudgets(testMemoryLimit), nil), []byte(localTag+"counter")
	acquire := &wire.AcquireSpansRequest{Priority: 5, Spans: []*wire.Span{{Key: key}}}
	require.Len(t, h.exchangeRequest("acquire", &wire.Request{Body: &wire.Request_AcquireSpans{AcquireSpans: acquire}}), 1)
	const valueSize = 8 << 10
	for index := range uint64(testMemoryLimit / 4 / valueSize) {
		prewrite := newPutPrewrite(10+index, valueSize)
		prewrite.Mutations = append(prewrite.Mutations, &wire.Mutation{Key: key, Operation: wire.Operation_PUT, Blind: true})
		require.Empty(t, h.exchangeRequest("write", &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}}))
	}
	responses := h.exchangeRequest("read", newBatchRead(20))
	require.Len(t, responses, 1)
	require.NotContains(t, responses[0], "error")
}

func TestReadsOfAStalledConnectionLeaveRoomForOthers(t *testing.T) {
	h, stalled := newHarnessWithBudgets(t, NewBudgets(testMemoryLimit), nil), &boundedResponder{}
	h.delaysReads = true
	for id := uint64(1); stalled.responseCount == 0; id++ { // Until one is refused.
		read := &wire.ReadRequest{Ts: 20, Keys: [][]byte{[]byte(localTag + strings.Repeat("k", 100))}}
		h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: id, Group: h.leader.config.Group, Body: &wire.Request_Read{Read: read}}, Responder: stalled})
	}
	h.replicate()
	h.loop.Advance(rpc.MaxWait + 2*sweepInterval)
	h.delaysReads = false
	read := &wire.ReadRequest{Ts: 20, Keys: [][]byte{[]byte(localTag + strings.Repeat("k", 100))}}
	responses := h.exchangeRequest("read", &wire.Request{Body: &wire.Request_Read{Read: read}})
	require.Len(t, responses, 1)
	require.NotContains(t, responses[0], "error")
	require.Zero(t, h.leader.leader.waiterCount)
}
