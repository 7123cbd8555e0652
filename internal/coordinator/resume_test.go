package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestResumedCommitValidatesSuppliedReadsAndHasNoPin(t *testing.T) {
	h := newHarness(t)
	reads := ReadSet{Keys: [][]byte{key3}, Ranges: []KeyRange{{makeKey(4, "a"), makeKey(4, "b")}}}
	txn := h.resume(reads)
	require.Equal(t, reads, txn.ExportReadSet())
	h.loop.Advance(time.Minute)
	h.commit(h.put(txn, key2))
	h.expectSent("prewrite@1")
	h.answer(preparedResponse, "prewrite@1", "prewrite@2")
	h.expectSent("prewrite@2", "validate@3", "validate@4")
}

func TestMismatchingCommitLeavesOriginalAlone(t *testing.T) {
	for code, expected := range map[wire.ErrorCode]error{
		wire.ErrorCode_TXN_MISMATCH:  ErrTxnMismatch,
		wire.ErrorCode_WRONG_PRIMARY: ErrWrongPrimary,
		wire.ErrorCode_UNAVAILABLE:   ErrOutcomeUnknown,
	} {
		h := newHarness(t)
		committed, _ := h.commit(h.put(h.resume(ReadSet{}), key1, key2))
		h.answer(newFailure(code), "prewrite@1")
		committed.expect(expected)
		require.False(t, IsRetryable(committed.err))
		h.expectSent("prewrite@1")
	}
}

func TestDigestCoversEveryMutation(t *testing.T) {
	digests := map[uint64]bool{}
	for _, write := range []func(*Txn) error{
		func(*Txn) error { return nil },
		func(txn *Txn) error { return txn.Put(key2, nil) },
		func(txn *Txn) error { return txn.Delete(key2) },
		func(txn *Txn) error { return txn.Delete(key3) },
		func(txn *Txn) error { return txn.Put(key2, make([]byte, keyspace.CounterSize)) },
		func(txn *Txn) error { return txn.Add(key2, 0) },
	} {
		h := newHarness(t)
		txn := h.put(h.resume(ReadSet{}), key1)
		require.NoError(t, write(txn))
		h.commit(txn)
		digests[h.expectSent("prewrite@1")[0].GetPrewrite().Digest] = true
	}
	require.Len(t, digests, 6)
}

func TestRepeatedCommitReturnsDecidedOutcome(t *testing.T) {
	h := newHarness(t)
	txn := h.resume(ReadSet{})
	h.read(txn, key1, &wire.Value{Changed: true})
	committed, _ := h.commit(h.put(txn, key1, key2))
	h.answer(committedResponse, "prewrite@1")
	committed.expect()
	require.EqualValues(t, scriptedCommitTS, txn.Prepared().CommitTS)
	h.expectSent("prewrite@1", "finalize(COMMITTED)@2")
}

func TestResumedFailureTakesOutcomeFromPrimary(t *testing.T) {
	for name, test := range map[string]struct {
		abortResponse *wire.Response
		expectedErr   []error
		expectedSent  []string
	}{
		"aborted":     {abortedResponse, []error{ErrConflict}, []string{"finalize(ABORTED)@2"}},
		"committed":   {newRefusal(wire.ErrorCode_TXN_COMMITTED, committedResponse), nil, []string{"finalize(COMMITTED)@2"}},
		"too old":     {newFailure(wire.ErrorCode_TXN_TOO_OLD), []error{ErrOutcomeUnknown, ErrTxnTooOld}, nil},
		"unavailable": {newFailure(wire.ErrorCode_UNAVAILABLE), []error{ErrOutcomeUnknown}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			committed, _ := h.commit(h.put(h.resume(ReadSet{}), key1, key2))
			h.answer(preparedResponse, "prewrite@1")
			h.answer(newConflict(key2), "prewrite@2")
			h.expectSent("prewrite@1", "prewrite@2", "abort@1")
			require.False(t, committed.isDone)

			h.answer(test.abortResponse, "abort@1")
			committed.expect(test.expectedErr...)
			require.Equal(t, name == "aborted", IsRetryable(committed.err))
			h.expectSent(test.expectedSent...)
		})
	}
}

func TestCommitOfOtherMutationsIsNotReportedAsOwn(t *testing.T) {
	h := newHarness(t)
	committed, _ := h.commit(h.put(h.resume(ReadSet{}), key1, key2))
	h.answer(newConflict(key1), "prewrite@1")
	h.answer(newRefusal(wire.ErrorCode_TXN_COMMITTED, committedResponse), "abort@1")
	h.answer(newFailure(wire.ErrorCode_TXN_MISMATCH), "prewrite@1")
	committed.expect(ErrTxnMismatch)
	h.expectSent("prewrite@1", "abort@1", "prewrite@1")
}

func TestCancelledResumedCommitHasUnknownOutcome(t *testing.T) {
	h := newHarness(t)
	committed, task := h.commit(h.put(h.resume(ReadSet{}), key1, key2))
	h.answer(preparedResponse, "prewrite@1")
	task.Cancel(context.Canceled)
	h.expectSent("prewrite@1", "prewrite@2", "abort@1")
	committed.expect(ErrOutcomeUnknown, context.Canceled)
	h.answer(abortedResponse, "abort@1")
	h.expectSent("finalize(ABORTED)@2")
}
