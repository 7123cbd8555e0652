package coordinator

import (
	"testing"

	"github.com/primakv/primakv/internal/keyspace"
)

func TestSecondariesFollowThePrewriteOfASuspectedPrimary(t *testing.T) {
	h := newHarness(t)
	h.suspected = map[keyspace.GroupID]bool{1: true}
	h.commit(h.put(h.begin(Options{}), key1, key2, key3))
	h.expectSent("prewrite@1")
	h.answer(preparedResponse, "prewrite@1")
	h.expectSent("prewrite@2", "prewrite@3")
	h.answer(preparedResponse, "prewrite@2")
	h.expectSent()
	h.answer(preparedResponse, "prewrite@3")
	h.expectSent("commit@1")
}

func TestSuspectedSecondaryDelaysNoPrewrite(t *testing.T) {
	h := newHarness(t)
	h.suspected = map[keyspace.GroupID]bool{2: true}
	h.commit(h.put(h.begin(Options{}), key1, key2, key3))
	h.expectSent("prewrite@1", "prewrite@2", "prewrite@3")
}
