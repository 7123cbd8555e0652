package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func (h *harness) scanAsOwner(owner uint64) *pendingScan {
	scan := new(pendingScan)
	body := &wire.ScanRequest{
		Ts: 20, SinceTs: 1, Owner: owner, Limit: 1, SkipLocked: true, Range: &wire.KeyRange{Start: []byte(localTag), End: keyspace.PrefixEnd([]byte(localTag))},
	}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Id: 1, Body: &wire.Request_Scan{Scan: body}}, Responder: scan})
	h.replicate()
	return scan
}

func (h *harness) endReservationOwner(owner uint64) {
	body := &wire.Request_ReleaseReservations{ReleaseReservations: &wire.ReleaseReservationsRequest{StartTs: owner}}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Body: body}})
}

func TestScanOfAnEndedOwnerHidesNoEntry(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(entryKey, 2)
	h.scanAsOwner(1).requireEntry(t, entryKey) // A copy whose response is lost.
	h.endReservationOwner(1)
	h.scanAsOwner(2).requireEntry(t, entryKey)

	h.endReservationOwner(2)
	h.scanAsOwner(2).requireEntry(t, entryKey) // A late copy.
	h.scanAsOwner(3).requireEntry(t, entryKey)

	h.endReservationOwner(1)
	h.scanAsOwner(4).requirePage(t, 0, false)
}

func TestLateScanHidesNoEntryAtTheNextLeader(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(entryKey, 2)
	h.scanAsOwner(1).requireEntry(t, entryKey)
	h.endReservationOwner(1)
	h.oracleCalls = nil
	h.changeLeader()
	h.oracleCalls[0](20, nil)
	h.replicate()
	h.scanAsOwner(1).requireEntry(t, entryKey)

	h.scanAsOwner(2).requireEntry(t, entryKey)
}

func (h *harness) confirmReservation(owner, id uint64) {
	body := &wire.ConfirmReservationsRequest{Owner: owner, ReservationId: id, Keys: [][]byte{[]byte(entryKey)}}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Body: &wire.Request_ConfirmReservations{ConfirmReservations: body}}})
}

func TestPageReportsAReservationUnlessItsOwnerHasConfirmedIt(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(entryKey, 2)
	hasUnconfirmed := func() bool {
		scan := h.scanAsOwner(2)
		scan.requirePage(t, 0, false)
		return scan.response.GetScan().HasUnconfirmedReservation
	}
	firstID := h.scanAsOwner(1).response.GetScan().GetReservationId()
	require.True(t, hasUnconfirmed())
	h.confirmReservation(3, firstID)
	require.True(t, hasUnconfirmed(), "after the confirmation of another owner")
	h.confirmReservation(1, firstID)
	require.False(t, hasUnconfirmed())

	h.loop.Advance(reservationTimeout + sweepInterval)
	h.scanAsOwner(1).requireEntry(t, entryKey) // A late copy.
	h.confirmReservation(1, firstID)
	require.True(t, hasUnconfirmed(), "after a late confirmation of the first copy")
}

func TestEarlyScanFromBeforeTheTermIsDeclined(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(entryKey, 2)
	h.oracleCalls = nil
	h.changeLeader()
	h.oracleCalls[0](19, nil)
	h.replicate()
	require.Nil(t, h.startSkipLockedScan(0).response.GetScan())
	h.scanAsOwner(2).requireEntry(t, entryKey)
	h.scanAsOwner(3).requirePage(t, 0, false)
}

func TestRepeatedScanOfAnOwnerKeepsItsConfirmation(t *testing.T) {
	for name, confirmedIndex := range map[string]int{"first page": 0, "second page": 1} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.storeEntry(entryKey, 2)
			var ids []uint64
			for range 3 {
				ids = append(ids, h.scanAsOwner(1).response.GetScan().GetReservationId())
				h.loop.Advance(reservationTimeout / 20)
			}
			h.confirmReservation(1, ids[confirmedIndex])
			h.scanAsOwner(1).requireEntry(t, entryKey)

			scan := h.scanAsOwner(2)
			scan.requirePage(t, 0, false)
			require.False(t, scan.response.GetScan().HasUnconfirmedReservation)
		})
	}
}
