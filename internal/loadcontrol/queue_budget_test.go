package loadcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestQueuesOfANodeShareOneBudget(t *testing.T) {
	const limit, largeSize = 4 << 20, 1 << 20
	busy, other, connection := newFakeServer(0), newFakeServer(0), new(recordingResponder)
	budget := NewQueueBudget(limit, 2)
	busy.queue.budget, other.queue.budget = budget, budget
	for range 3 {
		busy.send(newRead(largeSize), connection)
		other.send(newRead(largeSize), connection)
	}
	require.Less(t, busy.queue.size+other.queue.size, limit)
	other.Advance(repeatDelay)
	require.Len(t, connection.responses, 2)
	require.Equal(t, wire.ErrorCode_BLOCKED, connection.responses[0].Error.Code)

	for busy.refusalCount == 0 {
		busy.send(newRead(1), connection)
	}
	require.Less(t, busy.queue.size, limit)
	other.send(newRead(1), connection)
	require.Zero(t, other.refusalCount)

	for _, server := range []*fakeServer{busy, other} {
		server.budget = limit
		server.Advance(pollInterval)
	}
	require.Zero(t, budget.usage.Load())
}
