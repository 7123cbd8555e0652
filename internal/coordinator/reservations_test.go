package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator/writeset"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestScanReleasesAnUnreturnedKeyThatWasRead(t *testing.T) {
	stored := map[string][]byte{string(key1): nil, string(key2): nil}
	h := newHarness(t)
	txn := h.begin(Options{})
	txn.keys.Set(key2, writeset.Use{IsRead: true})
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

// startHeadScan sends a skip-locked scan to shard 2.
func (h *harness) startHeadScan(txn *Txn) []Head {
	heads := []Head{{Range: KeyRange{key2, keyspace.PrefixEnd(key2)}, Limit: 1}}
	scan, err := txn.NewHeadScan(heads)
	require.NoError(h.t, err)
	scan.Fetch(h.newResult().set)
	h.expectSent("scan@2")
	return heads
}

// countRenewals lets duration elapse, and returns the owners and the heartbeats that have renewed reservations meanwhile.
func (h *harness) countRenewals(duration time.Duration) (ownerCount, heartbeatCount int) {
	h.loop.Advance(duration)
	for _, e := range h.exchanges[h.checked:] {
		if owners := e.request.GetHeartbeat().GetReservationOwners(); len(owners) > 0 {
			require.Equal(h.t, "heartbeat@2", e.name)
			ownerCount, heartbeatCount = ownerCount+len(owners), heartbeatCount+1
		}
	}
	h.skipSent()
	return ownerCount, heartbeatCount
}

func TestReservationsAreRenewedOnlyWhileTheirTxnWaitsForTheCluster(t *testing.T) {
	h := newHarness(t)
	expectRenewals := func(duration time.Duration, expectedOwnerCount, expectedHeartbeatCount int) {
		t.Helper()
		ownerCount, heartbeatCount := h.countRenewals(duration)
		require.Equal(t, []int{expectedOwnerCount, expectedHeartbeatCount}, []int{ownerCount, heartbeatCount})
	}
	first, second := h.begin(Options{}), h.begin(Options{})
	h.startHeadScan(first)
	h.startHeadScan(second)
	expectRenewals(3*reservationRenewalInterval, 6, 3)

	h.answer(&wire.Response{Body: &wire.Response_Scan{Scan: &wire.ScanResponse{Entries: []*wire.KeyValue{{Key: key2}}}}}, "scan@2", "scan@2")
	expectRenewals(3*reservationRenewalInterval, 0, 0)

	h.commit(h.put(first, key1))
	expectRenewals(3*reservationRenewalInterval, 3, 3)
	h.countRenewals(maxRenewalDuration)
	expectRenewals(time.Second, 0, 0)
	require.True(t, h.coordinator.reservers.isEmpty())
}

func TestEmptyScanReportsOnlyPrimaryShardsWithoutAResponseSinceItsStart(t *testing.T) {
	h := newHarness(t)
	h.advance(time.Second)
	heads := h.startHeadScan(h.begin(Options{}))
	h.respondedAt[1], h.respondedAt[3] = h.loop.Now()-time.Millisecond, h.loop.Now()+time.Millisecond
	h.advance(2 * time.Millisecond)
	h.answer(&wire.Response{Body: &wire.Response_Scan{Scan: &wire.ScanResponse{PrimaryShards: []keyspace.GroupID{1, 3, 4}}}}, "scan@2")
	require.Equal(t, []keyspace.GroupID{1, 4}, heads[0].Page.PrimaryShards)
}

func TestRefusedTxnLetsItsReservationsExpire(t *testing.T) {
	h := newHarness(t)
	txn := h.begin(Options{Timeout: time.Second})
	h.startHeadScan(txn)
	h.answer(&wire.Response{Body: &wire.Response_Scan{Scan: &wire.ScanResponse{Entries: []*wire.KeyValue{{Key: key2}}}}}, "scan@2")
	h.exhaustSlots(1)
	committed, _ := h.commit(h.put(txn, key1))
	h.advance(time.Second)
	committed.expect(ErrOverloaded)
	h.expectSent()
	require.True(t, h.coordinator.reservers.isEmpty())
}
