package shard

import (
	"fmt"
	"testing"

	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// The primary has aborted the deletion of entryKey, and its Finalize is late. See journal/empty-scans.md.
func TestSkipLockedPageOmitsNoEarlierEntryWhoseHolderHasAborted(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(entryKey, 2)
	h.storeEntry(localTag+"z", 4)
	h.lockEntry(10, wire.Operation_DELETE)
	scan := h.startSkipLockedScan(20)
	if scan.response == nil {
		h.waitForStatusQuery()(wire.TxnState_ABORTED, 0)
	}
	scan.requirePage(t, 1, false)
	var violation error
	if key := string(scan.response.GetScan().Entries[0].Key); key != entryKey {
		violation = fmt.Errorf("the page has %q, expected the earlier entry %q", key, entryKey)
	}
	knownbug.Expect(t, violation)
}

// The receiver of the header may not have claimed yet, or may never do so.
func TestRotationOffersAGroupWhoseHeaderAnotherScanHasReceived(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(localTag, 2)
	h.storeEntry(entryKey, 4)
	h.startRotationScan(20).requireEntry(t, localTag)
	var violation error
	if page := h.startRotationScan(30).response.GetScan(); len(page.Entries) == 0 && !page.HasUnconfirmedReservation {
		violation = fmt.Errorf("the page is empty, expected the header of the free entry %q", entryKey)
	}
	knownbug.Expect(t, violation)
}
