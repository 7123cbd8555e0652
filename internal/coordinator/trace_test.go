package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestTraceIncludesTheWaitForAContendedKey(t *testing.T) {
	h, trace := newHarness(t), new(Trace)
	spans := []*wire.Span{{Mode: wire.SpanMode_SPAN_MODE_ADD, Key: key2}}
	h.coordinator.Begin(Options{Trace: trace, Retry: RetryState{Attempt: 1, Priority: 1, Spans: spans}}, h.newResult().set)
	h.expectSent("acquirespans@2")
	wait := trace.GetLongestWait()
	require.Equal(t, Wait{Kind: "contention", Shard: 2, Key: key2, Duration: wait.Duration}, wait)
}
