package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

type reservingScan interface{ Fetch(done func(error)) }

// reservingScanConstructors prepare each kind of skip-locked scan, on shard 2.
var reservingScanConstructors = map[string]func(*Txn) (reservingScan, error){
	"ordinary": func(txn *Txn) (reservingScan, error) {
		return txn.NewScan(KeyRange{key2, keyspace.Successor(key2)}, ScanOptions{Limit: 1, SkipLocked: true})
	},
	"head": func(txn *Txn) (reservingScan, error) {
		return txn.NewHeadScan([]Head{{Range: KeyRange{key2, keyspace.PrefixEnd(key2)}, Limit: 1}})
	},
	"rotation": func(txn *Txn) (reservingScan, error) { return txn.NewRotationScan(2, key2, 1, 1) },
}

// startReservingScan returns a transaction with the pending request of a scan of kind.
func (h *harness) startReservingScan(kind string) (*Txn, *wire.Request) {
	txn := h.begin(Options{})
	scan, err := reservingScanConstructors[kind](txn)
	require.NoError(h.t, err)
	scan.Fetch(h.newResult().set)
	return txn, h.expectSent("scan@2")[0]
}

func (h *harness) answerScan(page *wire.ScanResponse) {
	h.answer(&wire.Response{Body: &wire.Response_Scan{Scan: page}}, "scan@2")
}

// Another copy of the scan may arrive after the transaction has ended.
func TestTransactionEndsItsOwnerAfterAResentScan(t *testing.T) {
	for kind := range reservingScanConstructors {
		for _, resender := range []string{"router", "proxy"} {
			t.Run(kind+"/"+resender, func(t *testing.T) {
				h := newHarness(t)
				txn, request := h.startReservingScan(kind)
				if resender == "router" {
					require.Contains(t, h.resendCallbacks, request)
					h.resendCallbacks[request]()
				}
				h.answerScan(&wire.ScanResponse{IsResent: resender == "proxy"})

				txn.Discard(errRolledBack)
				release := h.expectSent("releasereservations@2")[0].GetReleaseReservations()
				require.Equal(t, request.GetScan().Owner, release.StartTs)
				require.Empty(t, release.Keys)
				require.True(t, txn.MayHoldReservations())
				h.answer(emptyResponse, "releasereservations@2")
				require.False(t, txn.MayHoldReservations())
			})
		}
	}
}

func TestEachKindOfScanConfirmsItsReservations(t *testing.T) {
	for kind := range reservingScanConstructors {
		t.Run(kind, func(t *testing.T) {
			h := newHarness(t)
			txn, _ := h.startReservingScan(kind)
			h.answerScan(&wire.ScanResponse{Entries: []*wire.KeyValue{{Key: key2}}, ReservationId: 7})
			h.advance(reservationConfirmDelay)
			expected := &wire.ConfirmReservationsRequest{Owner: txn.ID().StartTS, ReservationId: 7, Keys: [][]byte{key2}}
			require.EqualExportedValues(t, expected, h.expectSent("confirmreservations@2")[0].GetConfirmReservations())
		})
	}
}

func TestRotationScanCountsAnEmptyPageThatProvesNothing(t *testing.T) {
	h := newHarness(t)
	txn, _ := h.startReservingScan("rotation")
	h.answerScan(&wire.ScanResponse{HasUnresolvedLock: true, HasUnconfirmedReservation: true})
	require.Equal(t, 1, txn.TakeUnresolvedPageCount())
	require.Equal(t, 1, txn.CountUnconfirmedPages())
}
