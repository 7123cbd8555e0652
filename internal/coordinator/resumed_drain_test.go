package coordinator

import "testing"

func TestDrainLeavesAResumedCommitToItsRepetition(t *testing.T) {
	h := newHarness(t)
	committed, _ := h.commit(h.put(h.resume(ReadSet{}), key1, key2))
	h.answer(preparedResponse, "prewrite@1")
	h.expectSent("prewrite@1", "prewrite@2")
	drained := h.startDrain()
	h.expectSent()
	committed.expect(ErrOutcomeUnknown)
	drained.expect()
	h.expectNoPending("prewrite@2")
}
