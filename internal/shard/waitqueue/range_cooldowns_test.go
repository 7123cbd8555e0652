package waitqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestInferredEntriesShareTheCooldownOfARange(t *testing.T) {
	var queue Queue[struct{}]
	addEntry := func(priority keyspace.Timestamp, attempt uint32, now time.Duration) {
		_, err := queue.Add(&wire.AcquireSpansRequest{Priority: priority, Attempt: attempt, Loop: &wire.InferredLoop{MaxAgeMs: 5000}, Spans: []*wire.Span{
			{Key: []byte("counter")},
			{Mode: wire.SpanMode_SPAN_MODE_READ, Key: []byte("log/conflict")},
			{Mode: wire.SpanMode_SPAN_MODE_READ, Range: &wire.KeyRange{Start: []byte("log/"), End: []byte("log0")}},
		}}, now)
		require.NoError(t, err)
	}
	isHeld := func(key string) bool { return queue.FindBlocker(1<<20, &wire.Span{Key: []byte(key)}) != nil }

	addEntry(256, 0, 0)
	addEntry(256, 1, time.Second/2)
	require.True(t, isHeld("log/other"), "the extension")
	queue.Remove(256, 1, time.Second)

	addEntry(512, 0, starvationFactor*time.Second-1)
	require.True(t, isHeld("counter"))
	require.False(t, isHeld("log/other"))
	require.False(t, isHeld("log/conflict"))

	addEntry(768, 0, starvationFactor*time.Second)
	require.True(t, isHeld("log/other"), "after the cooldown")
}
