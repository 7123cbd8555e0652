package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestLockScanQueriesShardsConcurrentlyAndYieldsThemInOrder(t *testing.T) {
	h := newHarness(t)
	scan := h.coordinator.NewLockScan()
	newPage := func(startTS uint64, hasMore bool) *wire.Response {
		page := &wire.ListLocksResponse{Transactions: []*wire.TxnLocks{{StartTs: startTS, Keys: [][]byte{key1}}}, More: hasMore}
		return &wire.Response{Body: &wire.Response_Locks{Locks: page}}
	}
	startFetch := func() *result {
		_, progress := scan.Next()
		require.Equal(t, NeedsFetch, progress)
		fetched := h.newResult()
		scan.Fetch(fetched.set)
		h.advance(0)
		return fetched
	}
	expectLock := func(fetched *result, startTS uint64) {
		fetched.expect()
		lock, _ := scan.Next()
		require.Equal(t, startTS, lock.Txn.StartTS)
	}

	fetched := startFetch()
	h.expectSent("listlocks@1", "listlocks@2", "listlocks@3", "listlocks@4")
	h.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "listlocks@3")
	h.answer(newPage(20, false), "listlocks@2")
	h.answer(newPage(10, true), "listlocks@1")
	expectLock(fetched, 10)

	fetched = startFetch()
	require.EqualValues(t, 11, h.expectSent("listlocks@1")[0].GetListLocks().MinStartTs)
	h.answer(newPage(11, false), "listlocks@1")
	expectLock(fetched, 11)
	expectLock(startFetch(), 20)
	startFetch().expect(ErrUnavailable)
}
