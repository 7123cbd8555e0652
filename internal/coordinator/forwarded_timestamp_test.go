package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// The failure of the envelope would be reported as one of the oracle.
func TestTimestampRequestGoesDirectlyIfNoShardHasALeader(t *testing.T) {
	h := newHarness(t)
	h.forwardToShard4()
	forwarder, result := h.coordinator.router.(*forwardingRouter), h.newResult()
	h.coordinator.getTimestamp(func(_ keyspace.Timestamp, err error) { result.set(err) })
	h.expectSent("forward@4")
	for index := range keyspace.GroupID(forwarder.shardCount) {
		h.unreachable[index+1] = true
	}
	h.advance(progressInterval)
	require.NotNil(t, h.expectSent("gettimestamps@0")[0].GetGetTimestamps())
	require.False(t, result.isDone)
	require.Empty(t, forwarder.callsByRequest)
}
