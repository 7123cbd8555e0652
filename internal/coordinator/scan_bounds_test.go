package coordinator

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A shard may end a page at the successor of an earlier scan's bound.
func TestShardScanRestartsAtARemainderAboveTheLimitOfBounds(t *testing.T) {
	h, longestKey := newHarness(t), bytes.Repeat([]byte{'k'}, keyspace.MaxKeySize)
	txn := h.begin(Options{ReadOnly: true})
	scan, err := txn.NewShardScan(1, nil)
	require.NoError(t, err)
	h.skipSent()
	fetched := h.newResult()
	scan.Fetch(fetched.set)
	h.expectSent("scan@1")
	page := &wire.ScanResponse{Remainder: &wire.KeyRange{Start: slices.Concat(longestKey, []byte{1, 0})}}
	h.answer(&wire.Response{Body: &wire.Response_Scan{Scan: page}}, "scan@1")
	fetched.expect()

	_, err = txn.NewShardScan(1, scan.GetPageStart())
	require.NoError(t, err)
	require.Equal(t, keyspace.Successor(longestKey), scan.GetPageStart())
}
