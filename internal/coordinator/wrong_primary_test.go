package coordinator

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// startStatusQuery answers a GetStatus for the primary key1 with response.
func (h *harness) startStatusQuery(isPrimaryFirst bool, response *wire.Response) *result {
	status := h.newResult()
	h.coordinator.GetStatus(TxnID{StartTS: keyspace.TimestampStep, Primary: key1, IsPrimaryFirst: isPrimaryFirst}, status.setOutcome)
	h.expectSent("getstatus@1")
	h.answer(response, "getstatus@1")
	return status
}

func TestGetStatusRefusesAWrongPrimaryWhoseShardHasNoRecord(t *testing.T) {
	h := newHarness(t)
	status := h.startStatusQuery(false, newStatus(wire.TxnState_ABORTED, 0))
	require.False(t, status.isDone)
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "inspectlock@2")
	h.answer(newFailure(wire.ErrorCode_WRONG_PRIMARY), "inspectlock@3")
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@4")
	status.expect(ErrWrongPrimary)
	require.Equal(t, Pending, status.outcome.State)
}

func TestGetStatusReportsAnAbortThatNoShardContradicts(t *testing.T) {
	h := newHarness(t)
	status := h.startStatusQuery(false, newStatus(wire.TxnState_ABORTED, 0))
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@2", "inspectlock@3", "inspectlock@4")
	h.skipSent()
	for _, status := range []*result{
		status, h.startStatusQuery(true, newStatus(wire.TxnState_ABORTED, 0)), h.startStatusQuery(false, newStatus(wire.TxnState_ABORTED, 0, 1, 2)),
	} {
		status.expect()
		require.Equal(t, Aborted, status.outcome.State)
	}
}

func TestGetStatusRefusesAWrongPrimaryWhileTheRightOneIsUnavailable(t *testing.T) {
	h := newHarness(t)
	status := h.startStatusQuery(false, newStatus(wire.TxnState_ABORTED, 0))
	h.answer(newStatus(wire.TxnState_NONE, 0), "inspectlock@2", "inspectlock@3")
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "inspectlock@4")
	require.True(t, status.isDone)
	var violation error
	if status.outcome.State == Aborted {
		violation = errors.New("GetStatus reports an abort, although shard 4 may have the commit under another primary")
	}
	knownbug.Expect(t, violation)
}
