package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
)

func TestBurstOfCallsYieldsTheLoopAndKeepsItsOrder(t *testing.T) {
	const callCount = 3*maxCallsPerBatch + 1

	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	frame := new(wire.Frame)
	for id := range uint64(callCount) {
		frame.Requests = append(frame.Requests, &wire.Request{Id: id + 1, Body: &wire.Request_GetTerm{GetTerm: new(wire.GetTermRequest)}})
	}
	var answeredIDs []uint64
	var countAtNextCallback int
	host := c.getNode(1).process.host
	host.HandleFrame(frame, responderFunc(func(response *wire.Response) { answeredIDs = append(answeredIDs, response.Id) }))
	host.GetLoop(0).Post(func() { countAtNextCallback = len(answeredIDs) })
	c.Advance(0)

	require.Equal(t, maxCallsPerBatch, countAtNextCallback)
	require.Len(t, answeredIDs, callCount)
	require.True(t, slices.IsSorted(answeredIDs))
}

func TestFullBacklogRefusesCalls(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.getReplica(1, 0).worker.callQueue = callQueue{servedCount: maxCallsPerBatch, queuedCount: maxQueuedCalls}
	response := c.call(1, c.makeWrite(0, 0))
	c.Advance(0)
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, (*response).GetError().GetCode())
	require.EqualValues(t, 1, c.getReplica(1, 0).getStatus().RefusedCalls)
}
