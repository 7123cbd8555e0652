package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestCopyOfALargePrewriteLeavesNoReservation(t *testing.T) {
	h := newHarness(t)
	h.isPaused = true
	first := h.sendSizedPrewrite(2, largeValueSize)
	h.replicate()
	second := h.sendSizedPrewrite(2, largeValueSize)
	h.isPaused = false
	h.replicate()
	require.Empty(t, *first)
	require.Equal(t, codeRecorder{wire.ErrorCode_ERROR_CODE_UNSPECIFIED}, *second)
	require.Zero(t, h.leader.admissions.all.Len())
}

func TestCopiesThatWaitedForALockLeaveNoReservation(t *testing.T) {
	h := newHarness(t)
	h.sendPut(10, 1)
	var codes codeRecorder
	for range 3 {
		request := h.newSizedPrewrite(20, lockbudget.MinLargeSize)
		prewrite := request.GetPrewrite()
		prewrite.Primary = newPutPrewrite(10, 1).Primary
		prewrite.Mutations[0].Key = prewrite.Primary
		h.leader.HandleCall(rpc.Call{Request: request, Responder: &codes})
	}
	require.Equal(t, 3, h.leader.admissions.all.Len())
	h.sendAbort(10)
	require.Equal(t, codeRecorder{wire.ErrorCode_ERROR_CODE_UNSPECIFIED}, codes)
	require.Zero(t, h.leader.admissions.all.Len())
}
