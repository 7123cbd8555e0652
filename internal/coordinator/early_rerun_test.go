package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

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

	_, fetched := h.startRead(second, key1)
	readTS := h.expectSent("read@1")[0].GetRead().Ts
	require.NotZero(t, readTS, "the read is early")
	require.Equal(t, second.ID().StartTS, readTS)
	h.answer(newValues(&wire.Value{Value: []byte("changed"), Found: true}), "read@1")
	fetched.expect()
	require.False(t, second.HasUnconfirmedRead())
}
