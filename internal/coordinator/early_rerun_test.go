package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-second-attempt-reads-early.md.
func TestSecondAttemptReadsItsSnapshot(t *testing.T) {
	h := newHarness(t)
	first := h.put(h.readEarly(h.beginLazily(), key1), key1, key2)
	h.commit(first)
	h.answer(newConflict(key1), "prewrite@1")
	h.answer(abortedResponse, "abort@1")
	begun := h.newResult()
	second := first.Retry(begun.set)
	h.answer(emptyResponse, "acquirespans@1")
	begun.expect()
	h.skipSent()

	var violation error
	_, fetched := h.startRead(second, key1)
	if h.expectSent("read@1")[0].GetRead().Ts == 0 {
		h.answer(newValidValue("early", 1, h.oracleTS-1), "read@1")
		fetched.expect()
		confirmed := h.newResult()
		second.ConfirmReads(confirmed.set)
		h.answer(newValues(&wire.Value{Value: []byte("changed"), Found: true}), "read@1")
		require.ErrorIs(t, confirmed.err, ErrConflict)
		violation = confirmed.err
	}
	knownbug.Expect(t, violation)
}
