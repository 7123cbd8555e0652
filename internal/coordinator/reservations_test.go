package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanReleasesAnUnreturnedKeyThatWasRead(t *testing.T) {
	stored := map[string][]byte{string(key1): nil, string(key2): nil}
	h := newHarness(t)
	txn := h.begin(Options{})
	txn.keys.set(key2, keyUse{isRead: true})
	require.Equal(t, key1, h.scanHead(txn, KeyRange{}, stored))
	sent := h.expectSent("scan@1", "scan@2", "scan@3", "scan@4", "releasereservations@2")
	require.Equal(t, [][]byte{key2}, sent[4].GetReleaseReservations().Keys)
}
