package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// sendBulkPrewrite sends a prewrite of 5 MiB, which alone fills the limit for prewrites in transit.
func (h *harness) sendBulkPrewrite(startTS keyspace.Timestamp) *codeRecorder {
	prewrite := newPutPrewrite(startTS, keyspace.MaxValueSize)
	for index := range 4 {
		key := fmt.Append(slices.Clone(prewrite.Primary), "/", index)
		prewrite.Mutations = append(prewrite.Mutations, &wire.Mutation{Operation: wire.Operation_PUT, Key: key, Value: prewrite.Mutations[0].Value})
	}
	codes := new(codeRecorder)
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: &wire.Request_Prewrite{Prewrite: prewrite}}, Responder: codes})
	h.replicate()
	return codes
}

// newTransitHarness returns a harness in which the prewrite of transaction 30 is in transit until resumeReplication.
func newTransitHarness(t *testing.T) *harness {
	h := newHarnessWithBudgets(t, NewBudgets(8<<20), nil)
	h.isPaused = true
	require.Empty(t, *h.sendBulkPrewrite(30))
	return h
}

func (h *harness) resumeReplication() {
	h.isPaused = false
	h.replicate()
	h.loop.Advance(0)
	h.replicate()
}

func TestPrewriteThatWaitsOnlyForTransitNeedsNoRepetition(t *testing.T) {
	for _, copyCount := range []int{1, 3} {
		h := newTransitHarness(t)
		var codes *codeRecorder
		for range copyCount {
			codes = h.sendBulkPrewrite(20)
		}
		require.Equal(t, 2, h.leader.admissions.all.Len())
		h.loop.Advance(rpc.MaxQueueTime)
		require.Equal(t, codeRecorder{wire.ErrorCode_QUEUED, wire.ErrorCode_QUEUED}, *codes)
		h.resumeReplication()
		require.Equal(t, codeRecorder{wire.ErrorCode_ERROR_CODE_UNSPECIFIED}, (*codes)[2:])
		require.Zero(t, h.leader.admissions.all.Len())
	}
}

func TestUnusedGrantIsNotInTransit(t *testing.T) {
	h := newTransitHarness(t)
	h.resumeReplication()
	h.sendBulkPrewrite(31)
	abandoned := h.sendBulkPrewrite(32)
	h.sendAbort(31)
	require.Equal(t, codeRecorder{wire.ErrorCode_QUEUED, wire.ErrorCode_BLOCKED}, *abandoned)
	require.Equal(t, codeRecorder{wire.ErrorCode_ERROR_CODE_UNSPECIFIED}, *h.sendBulkPrewrite(20))
}

func TestStepDownAnswersAPrewriteThatWaitsForTransit(t *testing.T) {
	h := newTransitHarness(t)
	codes := h.sendBulkPrewrite(20)
	h.leader.admissions.releaseAll(&wire.Error{Code: wire.ErrorCode_NOT_LEADER})
	h.resumeReplication()
	require.Equal(t, codeRecorder{wire.ErrorCode_QUEUED, wire.ErrorCode_NOT_LEADER}, *codes)
	require.False(t, h.leader.config.Budgets.locks.IsWaitingForReplication())
}
