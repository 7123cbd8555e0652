package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// boundedResponder is a connection that is full while it has capacity responses.
type boundedResponder struct{ responseCount, capacity int }

func (r *boundedResponder) Respond(*wire.Response) { r.responseCount++ }
func (r *boundedResponder) IsFull() bool           { return r.responseCount >= r.capacity }

func TestConfirmedReadsWaitForAFullConnection(t *testing.T) {
	h, responder := newHarness(t), &boundedResponder{capacity: 1}
	h.delaysReads = true
	for id := range uint64(3) {
		read := &wire.ReadRequest{Ts: 20, Keys: [][]byte{[]byte(localTag)}}
		h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: id + 1, Group: h.leader.config.Group, Body: &wire.Request_Read{Read: read}}, Responder: responder})
	}
	for h.replicate(); responder.capacity <= 3; responder.capacity++ {
		h.loop.Advance(2 * sweepInterval)
		require.Equal(t, responder.capacity, responder.responseCount)
	}
	require.Zero(t, h.leader.leader.waiterCount)
	require.Zero(t, h.leader.config.Budgets.waiters.usages[unconfirmedReads].Load())
}

func TestLockWaitersLeaveRoomForReadsOfOtherKeys(t *testing.T) {
	for name, limit := range map[string]int64{"memory limit": testMemoryLimit, "count limit": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithBudgets(t, NewBudgets(limit), nil)
			require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
			sendRead := func(suffix int) []string {
				read := &wire.ReadRequest{Ts: 20, Keys: [][]byte{fmt.Append(nil, localTag, suffix)}}
				return h.exchangeRequest("read", &wire.Request{Body: &wire.Request_Read{Read: read}})
			}
			for waiterCount := 0; len(sendRead(holderStartTS)) == 0; waiterCount++ {
				require.LessOrEqual(t, waiterCount, maxWaiterCount)
			}
			require.Contains(t, h.output[0], "OVERLOADED")
			responses := sendRead(holderStartTS + 1)
			require.Len(t, responses, 1)
			require.NotContains(t, responses[0], "OVERLOADED")
		})
	}
}
