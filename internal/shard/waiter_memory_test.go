package shard

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/test/knownbug"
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
	var violation error
	if size := h.sendLockWaiters(); size > testMemoryLimit {
		violation = fmt.Errorf("waiters retain %d bytes, the limit is %d", size, testMemoryLimit)
	}
	knownbug.Expect(t, violation)
}
