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

func TestAbortedResumedCommitReleasesTheReservationsOfEarlierCalls(t *testing.T) {
	h := newHarness(t)
	txn := h.put(h.resume(ReadSet{Keys: [][]byte{key2}}), key1)
	require.NoError(t, txn.Delete(key3))
	committed, _ := h.commit(txn)
	h.answer(newConflict(key1), "prewrite@1")
	h.answer(abortedResponse, "abort@1")
	committed.expect(ErrConflict)
	var releasedKeys [][]byte
	for _, e := range h.exchanges {
		if release := e.request.GetReleaseReservations(); release != nil {
			require.Equal(t, txn.ID().StartTS, release.StartTs)
			releasedKeys = append(releasedKeys, release.Keys...)
		}
	}
	require.Equal(t, [][]byte{key2, key3}, releasedKeys)
}
