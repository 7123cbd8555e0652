package shard

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/heaplimit"
	"github.com/primakv/primakv/internal/wire"
)

func TestOnlyLargeReadsWaitForACollectionAboveTheHeapLimit(t *testing.T) {
	h := newHarness(t)
	newRead := func(valueSize int) *wire.Request {
		key := fmt.Append(nil, localTag, valueSize)
		h.leader.store.Put(key, make([]byte, valueSize), 1)
		return &wire.Request{Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: 20, Keys: [][]byte{key}}}}
	}
	small, large := newRead(1), newRead(heaplimit.MinLargeSize)
	require.True(t, h.leader.CanServe(large))
	// With another thread, the collection can end each time before exchangeRequest has formatted the large response.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	previousLimit := debug.SetMemoryLimit(1)
	defer debug.SetMemoryLimit(previousLimit)
	for attempt := 0; h.leader.CanServe(large); attempt++ { // A collection may end before the check.
		require.Less(t, attempt, 1000)
		h.exchangeRequest("large", large)
		require.True(t, h.leader.CanServe(small)) // The last iteration checks this during the collection.
	}
	debug.SetMemoryLimit(previousLimit)
	require.Eventually(t, func() bool { return h.leader.CanServe(large) }, time.Minute, time.Millisecond)
}
