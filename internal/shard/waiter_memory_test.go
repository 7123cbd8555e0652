package shard

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	holderStartTS = 10
	// The waiters of sendLockWaiters have about 8 times testMemoryLimit.
	lockWaiterCount = 200
	lockWaiterSize  = 10 << 10
)

// sendLockWaiters sends reads and prewrites of the key that holderStartTS has locked, and returns the bytes of them
// that the leader retains.
func (h *harness) sendLockWaiters() (retainedSize int) {
	lockedKey := fmt.Append(nil, localTag, holderStartTS)
	var payloads []weak.Pointer[byte]
	for index := range uint64(lockWaiterCount) {
		payload := make([]byte, lockWaiterSize)
		payloads = append(payloads, weak.Make(&payload[0]))
		request := new(wire.Request)
		if index%2 == 0 {
			read := &wire.ReadRequest{Ts: 20, Keys: [][]byte{lockedKey}}
			for offset := 0; offset < len(payload); offset += 1 << 10 {
				copy(payload[offset:], localTag)
				read.Keys = append(read.Keys, payload[offset:][:1<<10])
			}
			request.Body = &wire.Request_Read{Read: read}
		} else {
			prewrite := newPutPrewrite(holderStartTS, 0)
			prewrite.StartTs, prewrite.Mutations[0].Value = 20+index, payload
			request.Body = &wire.Request_Prewrite{Prewrite: prewrite}
		}
		require.Empty(h.t, h.exchangeRequest("waiter", request))
	}
	runtime.GC()
	for _, payload := range payloads {
		if payload.Value() != nil {
			retainedSize += lockWaiterSize
		}
	}
	runtime.KeepAlive(h)
	return retainedSize
}

func TestLockWaitersStayWithinTheMemoryLimit(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	require.LessOrEqual(t, h.sendLockWaiters(), testMemoryLimit)
}

func (h *harness) countResponses(prefix string) int {
	return len(slices.DeleteFunc(slices.Clone(h.output), func(line string) bool { return !strings.HasPrefix(line, prefix) }))
}

func TestEveryLockWaiterIsAnsweredOnceAndRefunded(t *testing.T) {
	for name, endWait := range map[string]func(*harness){
		"abort":     func(h *harness) { h.sendAbort(holderStartTS) },
		"deadline":  func(*harness) {},
		"step-down": func(h *harness) { h.leader.StopLeading() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newBudgetHarness(t)
			require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
			h.sendLockWaiters()
			endWait(h)
			h.loop.Advance(rpc.MaxQueueTime)
			require.Zero(t, h.countResponses("waiter: error OVERLOADED"))
			require.Equal(t, lockWaiterCount, h.countResponses("waiter: ")-h.countResponses("waiter: error QUEUED"))
			for class := range waiterClassCount {
				require.Zero(t, h.leader.config.Budgets.waiters.usages[class].Load(), "class %d", class)
			}
		})
	}
}

func (h *harness) sendLockedRead(label string, otherKeyCount int) []string {
	read := &wire.ReadRequest{Ts: 20, Keys: [][]byte{fmt.Append(nil, localTag, holderStartTS)}}
	for index := range otherKeyCount {
		read.Keys = append(read.Keys, fmt.Appendf(nil, "%s%01000d", localTag, index))
	}
	return h.exchangeRequest(label, &wire.Request{Body: &wire.Request_Read{Read: read}})
}

func TestDroppedWaiterIsRepeatedOnlyOnceItsLockIsReleased(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	require.Empty(t, h.sendLockedRead("large", 100))
	h.loop.Advance(rpc.MaxQueueTime)
	require.Positive(t, h.countResponses("large: error QUEUED"))
	require.Zero(t, h.countResponses("large: error BLOCKED"))
	require.Contains(t, h.sendAbort(holderStartTS), "large: error BLOCKED")
}

func TestSmallLockWaitersAreRefusedAboveTheMemoryLimit(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	for range testMemoryLimit / waiterOverhead {
		h.sendLockedRead("small", 0)
	}
	require.Equal(t, []string{"small: error OVERLOADED"}, h.output)
}

func TestLockWaiterDoesNotRetainItsFrame(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	key := fmt.Append(make([]byte, 0, 128<<10), localTag, holderStartTS)
	frame := weak.Make(&key[0])
	require.Empty(t, h.exchangeRequest("waiter", &wire.Request{Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: 20, Keys: [][]byte{key}}}}))
	h.loop.Advance(sweepInterval)
	runtime.GC()
	require.Nil(t, frame.Value())
	require.Contains(t, h.sendAbort(holderStartTS), "waiter: absent")
}
