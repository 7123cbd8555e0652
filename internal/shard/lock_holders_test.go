package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestLockCheckOfAReadOmitsLaterCommits(t *testing.T) {
	h := newBudgetHarness(t)
	require.Equal(t, []string{"read: absent"}, h.sendLockedRead("read", 0))
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "min-commit=21")
	checkLocks := func(ts keyspace.Timestamp, isSnapshotRead bool) []string {
		list := &wire.ListLocksRequest{WriterStartTs: ts, ReadKeys: [][]byte{fmt.Append(nil, localTag, holderStartTS)}, IsSnapshotRead: isSnapshotRead}
		return h.exchangeRequest("check", &wire.Request{Body: &wire.Request_ListLocks{ListLocks: list}})
	}
	require.Equal(t, []string{"check: ok"}, checkLocks(20, true))
	require.Equal(t, []string{"check: holder=10"}, checkLocks(21, true))
	require.Equal(t, []string{"check: holder=10"}, checkLocks(20, false))
}

func TestScanReportsItsLockInsteadOfWaiting(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	scan := &wire.ScanRequest{Ts: 20, Range: new(wire.KeyRange), Limit: 1, ReportsLock: true}
	require.Equal(t, []string{"scan: locked=10"}, h.exchangeRequest("scan", &wire.Request{Body: &wire.Request_Scan{Scan: scan}}))
}
