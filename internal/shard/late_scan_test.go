package shard

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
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

	page := h.scanAsOwner(2).response.GetScan()
	require.NotNil(t, page)
	var violation error
	if len(page.Entries) == 0 {
		violation = errors.New("the scan of an ended transaction has reserved the only entry")
	}
	knownbug.Expect(t, violation)
}
