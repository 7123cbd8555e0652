package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestAbortReasonDecidesTheErrorOfAResumedCommit(t *testing.T) {
	for name, test := range map[string]struct {
		prewriteCode wire.ErrorCode
		hasReason    bool
		expectedErr  error
	}{
		"another request aborted first": {wire.ErrorCode_CONDITION_FAILED, false, ErrTxnAborted},
		"a copy failed its condition":   {wire.ErrorCode_CONFLICT, true, ErrConditionFailed},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			txn := h.coordinator.Resume(h.put(h.begin(Options{}), key1).ID(), ReadSet{}, Options{}, func(err error) { require.NoError(t, err) })
			h.skipSent()
			require.NoError(t, txn.PutIf(key1, nil, nil))
			committed, _ := h.commit(txn)
			status := &wire.TxnStatus{State: wire.TxnState_ABORTED}
			if digest := h.expectSent("prewrite@1")[0].GetPrewrite().Digest; test.hasReason {
				status.AbortReason = &wire.AbortReason{Digest: digest, Key: key1}
			}
			h.answer(&wire.Response{Error: &wire.Error{Code: test.prewriteCode, Key: key1}}, "prewrite@1")
			h.answer(&wire.Response{Body: &wire.Response_Status{Status: status}}, "abort@1")
			committed.expect(test.expectedErr)
		})
	}
}

func TestAbortAfterAConflictOutlastsTheHorizon(t *testing.T) {
	for code, expected := range map[wire.ErrorCode]bool{wire.ErrorCode_DISK_FULL: true, wire.ErrorCode_CONFLICT: false} {
		h := newHarness(t)
		txn := h.put(h.begin(Options{}), key1)
		h.skipSent()
		h.commit(txn)
		h.expectSent("prewrite@1")
		h.answer(newFailure(code), "prewrite@1")
		require.Equal(t, expected, h.expectSent("abort@1")[0].GetAbort().ExpiresAtHorizon, code)
	}
}
