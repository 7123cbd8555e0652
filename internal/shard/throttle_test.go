package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// codeRecorder holds the error codes of the responses to one request.
type codeRecorder []wire.ErrorCode

func (c *codeRecorder) Respond(response *wire.Response) { *c = append(*c, response.Error.GetCode()) }

func (h *harness) newSizedPrewrite(startTS keyspace.Timestamp, valueSize int) *wire.Request {
	key, group := append([]byte(localTag), byte(startTS)), h.leader.config.Group
	return &wire.Request{Id: 1, Group: group, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: startTS, Primary: key, Participants: []uint32{group}, TtlMs: 10_000,
		Mutations: []*wire.Mutation{{Key: key, Value: make([]byte, valueSize)}},
	}}}
}

func (h *harness) sendSizedPrewrite(startTS keyspace.Timestamp, valueSize int) *codeRecorder {
	codes := new(codeRecorder)
	h.leader.HandleCall(rpc.Call{Request: h.newSizedPrewrite(startTS, valueSize), Responder: codes})
	return codes
}

func TestLargePrewritesWaitForTheThrottleAndSmallOnesDoNot(t *testing.T) {
	const success = wire.ErrorCode_ERROR_CODE_UNSPECIFIED
	h := newHarness(t)
	h.leader.config.Throttle.CountSmallRequests(2000)
	first, second, third := h.sendSizedPrewrite(2, 1<<20), h.sendSizedPrewrite(3, 1<<20), h.sendSizedPrewrite(4, 1<<20)
	small := h.sendSizedPrewrite(5, 100)
	h.replicate()
	require.Equal(t, codeRecorder{success}, *first)
	require.Equal(t, codeRecorder{success}, *small)
	require.Equal(t, codeRecorder{wire.ErrorCode_QUEUED}, *second)

	h.loop.Advance(150 * time.Millisecond)
	h.replicate()
	require.Equal(t, codeRecorder{wire.ErrorCode_QUEUED, success}, *second)
	h.leader.StopLeading()
	h.loop.Advance(rpc.MaxQueueTime)
	require.Equal(t, codeRecorder{wire.ErrorCode_QUEUED, wire.ErrorCode_NOT_LEADER}, *third)
}

func TestLeaderDeclinesOnlyPrewritesWhileItsProposalsQueue(t *testing.T) {
	h := newHarness(t)
	prewrite := h.newSizedPrewrite(100, 1)
	for startTS := keyspace.Timestamp(2); startTS < 100; startTS++ {
		h.sendSizedPrewrite(startTS, maxQueuedBytes/64)
	}
	require.False(t, h.leader.CanServe(prewrite))
	require.True(t, h.leader.CanServe(&wire.Request{Body: &wire.Request_Commit{}}))
	h.replicate()
	require.True(t, h.leader.CanServe(prewrite))
}
