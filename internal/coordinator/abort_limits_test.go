package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-abort-needs-every-shard.md.
func TestAbortWithoutAPrimaryRecordNeedsNoUnrelatedShard(t *testing.T) {
	h := newHarness(t)
	aborted := h.newResult()
	h.coordinator.Abort(testID, nil, aborted.setOutcome) // The transaction has sent no prewrite.
	h.answer(abortedResponse, "abort@1")
	if !aborted.isDone {
		h.answer(abortedResponse, "finalize(ABORTED)@2", "finalize(ABORTED)@3")
		h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "finalize(ABORTED)@4")
		aborted.expect(ErrCleanupPending)
	}
	require.Equal(t, Aborted, aborted.outcome.State)
	knownbug.Expect(t, aborted.err)
}

// See journal/bug-aborts-use-the-disk-reserve.md.
func TestAbortAfterAnExhaustedDiskExpiresAtTheHorizon(t *testing.T) {
	abortAfterRefusal := func(code wire.ErrorCode) *wire.AbortRequest {
		h := newHarness(t)
		h.commit(h.put(h.begin(Options{}), key1, key2))
		h.lockPrimary(1)
		h.skipSent()
		h.answer(newFailure(code), "prewrite@2")
		return h.expectSent("abort@1")[0].GetAbort()
	}
	require.True(t, abortAfterRefusal(wire.ErrorCode_DISK_FULL).ExpiresAtHorizon)
	require.True(t, abortAfterRefusal(wire.ErrorCode_OVERLOADED).ExpiresAtHorizon, "the answer of a leader at diskspace.Exhausted")
}

// A caller times out while a full disk paces its prewrite.
func TestAbortAfterATimeoutExpiresAtTheHorizon(t *testing.T) {
	h := newHarness(t)
	_, task := h.commit(h.put(h.begin(Options{}), key1, key2))
	h.lockPrimary(1)
	h.skipSent()
	task.Cancel(context.DeadlineExceeded)
	require.True(t, h.expectSent("abort@1")[0].GetAbort().ExpiresAtHorizon)
}
