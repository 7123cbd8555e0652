package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// reservationConfirmDelay exceeds the time from the scan to the prewrite of most transactions, which so confirm nothing.
const reservationConfirmDelay = rpc.ReservationTimeout / 10

// reservationReleases tracks the end of a transaction's reservations. It belongs to the loop, except for isIncomplete.
type reservationReleases struct {
	pendingCount int         // The unanswered requests. See trackRelease.
	isIncomplete atomic.Bool // There is such a request, or an element of Txn.reservedKeys or resentScanShards.
	waiters      []func(error)
	// resentScanShards may get another copy of a scan, whose response and so whose reservations the transaction never sees.
	resentScanShards []keyspace.GroupID
}

// MayHoldReservations reports whether WaitForReleases is needed.
func (t *Txn) MayHoldReservations() bool { return t.releases.isIncomplete.Load() }

// WaitForReleases calls done once the reservations that t has released so far, and the locks of its cancelled commit, hide no entry
// from another client: the leaders have answered, or the requests have timed out. A caller may stop waiting for done.
func (t *Txn) WaitForReleases(done func(error)) {
	t.coordinator.loop.Post(func() {
		t.releases.waiters = append(t.releases.waiters, done)
		t.updateReleases()
	})
}

// updateReleases follows each change of reservedKeys or of releases.pendingCount.
func (t *Txn) updateReleases() {
	releases := &t.releases
	if releases.isIncomplete.Store(releases.pendingCount+len(t.reservedKeys)+len(releases.resentScanShards) > 0); releases.pendingCount == 0 {
		for _, done := range releases.waiters {
			done(nil)
		}
		releases.waiters = nil
	}
}

// getReservationOwner returns the StartTS, or a random number that is none if an early read asks first.
func (t *Txn) getReservationOwner() uint64 {
	if t.reservationOwner = cmp.Or(t.reservationOwner, t.startTS.Load()); t.reservationOwner == 0 {
		t.reservationOwner = t.coordinator.loop.Rand().Uint64() | 1
	}
	return t.reservationOwner
}

// recordResentScan precedes the recordReservations of a skip-locked scan that was sent to shard more than once.
// A resumed transaction shares its owner with other calls, whose reservations must outlast this one.
func (t *Txn) recordResentScan(shard keyspace.GroupID) {
	if !t.isResumed && !slices.Contains(t.releases.resentScanShards, shard) {
		t.releases.resentScanShards = append(t.releases.resentScanShards, shard)
	}
}

// recordReservations notes the entries that a shard reserved for a skip-locked scan.
func (t *Txn) recordReservations(entries []*wire.KeyValue) {
	for _, entry := range entries {
		t.reservedKeys = append(t.reservedKeys, entry.Key)
	}
	if t.updateReleases(); t.isReleased || t.coordinator.isClosed {
		t.releaseReservations()
	}
}

// scheduleConfirmation tells shard that t has received page, if t still holds reservations after reservationConfirmDelay.
// A resumed transaction does not, since it cannot know whether its caller has received page.
func (t *Txn) scheduleConfirmation(shard keyspace.GroupID, page *wire.ScanResponse) {
	if page.GetReservationId() == 0 || t.isResumed {
		return
	}
	t.coordinator.loop.After(reservationConfirmDelay, func() {
		if len(t.reservedKeys) == 0 || t.pinNode.item == nil { // Drain releases only the reservations of pinned transactions.
			return
		}
		body := &wire.ConfirmReservationsRequest{Owner: t.getReservationOwner(), ReservationId: page.ReservationId}
		for _, entry := range page.Entries {
			body.Keys = append(body.Keys, entry.Key)
		}
		t.coordinator.router.Send(&wire.Request{Group: shard, Body: &wire.Request_ConfirmReservations{ConfirmReservations: body}})
	})
}

// forgetWrittenReservations drops the reservations that successful prewrites replaced with locks.
func (t *Txn) forgetWrittenReservations() {
	t.reservedKeys = slices.DeleteFunc(t.reservedKeys, func(key []byte) bool { return t.keys.get(key).mutation != nil })
	t.updateReleases()
}

// releaseWrittenReservations follows a one-phase commit, which has ended those reservations unless its leader is of cluster
// version 4. So nothing waits for the release.
func (t *Txn) releaseWrittenReservations() {
	written := slices.DeleteFunc(slices.Clone(t.reservedKeys), func(key []byte) bool { return t.keys.get(key).mutation == nil })
	t.buildReleases(written, t.coordinator.router.Send)
	t.forgetWrittenReservations()
}

func (t *Txn) releaseReservations() {
	t.sendReleases(t.reservedKeys)
	for _, shard := range t.releases.resentScanShards {
		t.sendRelease(t.newRelease(shard, nil))
	}
	t.reservedKeys, t.releases.resentScanShards = nil, nil
}

// releaseInheritedReservations frees the entries that scans may have reserved before Resume, so that the rerun of an
// aborted transaction does not skip them. The read set lists them. Without one, the deletions show those that were taken.
func (t *Txn) releaseInheritedReservations() {
	keysByShard := map[keyspace.GroupID][][]byte{}
	for key, use := range t.keys.iterate {
		if use.isRead || use.mutation.GetOperation() == wire.Operation_DELETE {
			shard := t.coordinator.locateKey(aliasBytes(key))
			keysByShard[shard] = append(keysByShard[shard], []byte(key))
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(keysByShard)) {
		t.sendReleases(keysByShard[shard])
	}
}

// ReleaseEntries ends the reservations of keys, which a SkipLocked scan has returned, and removes them from the read set, as if
// the scan had skipped them. So no result of the caller may depend on them. It ignores the keys that t has written.
func (t *Txn) ReleaseEntries(keys [][]byte) {
	isReleased := map[string]bool{}
	for _, key := range keys {
		if use := t.keys.get(key); t.state == stateOpen && use.isReserved && use.mutation == nil {
			isReleased[string(key)] = true
			t.keys.set(t.keys.copyBytes(key), keyUse{})
		}
	}
	t.coordinator.loop.Post(func() { t.releaseSomeReservations(isReleased) })
}

// ForgetReads undoes one lookup of each of keys, on whose result nothing may depend. A key stays in the read set if t has
// used it in any other way, and a later read adds it again.
func (t *Txn) ForgetReads(keys [][]byte) {
	for _, key := range keys {
		if use := t.keys.get(key); t.state == stateOpen && use.isRead && !use.isReread && !use.isReserved && use.mutation == nil {
			t.keys.set(t.keys.copyBytes(key), keyUse{})
		}
	}
}

func (t *Txn) releaseSomeReservations(isReleased map[string]bool) {
	t.sendReleases(slices.DeleteFunc(slices.Clone(t.reservedKeys), func(key []byte) bool { return !isReleased[string(key)] }))
	t.reservedKeys = slices.DeleteFunc(t.reservedKeys, func(key []byte) bool { return isReleased[string(key)] })
}

func (t *Txn) sendReleases(keys [][]byte) { t.buildReleases(keys, t.sendRelease) }

func (t *Txn) sendRelease(request *wire.Request) {
	finish := t.trackRelease()
	t.coordinator.router.Call(request, rpc.ReservationTimeout, func(*wire.Response) { finish() })
}

// trackRelease makes WaitForReleases and Drain wait until finish is called.
func (t *Txn) trackRelease() (finish func()) {
	t.releases.pendingCount++
	t.coordinator.releaseCount++
	t.releases.isIncomplete.Store(true)
	return func() {
		t.releases.pendingCount--
		t.coordinator.releaseCount--
		t.updateReleases()
		t.coordinator.checkDrained()
	}
}

func (t *Txn) newRelease(shard keyspace.GroupID, keys [][]byte) *wire.Request {
	body := &wire.ReleaseReservationsRequest{StartTs: t.getReservationOwner(), Keys: keys}
	return &wire.Request{Group: shard, Body: &wire.Request_ReleaseReservations{ReleaseReservations: body}}
}

// buildReleases passes send one request per run of keys on a shard. A page is such a run.
func (t *Txn) buildReleases(keys [][]byte, send func(*wire.Request)) {
	c := t.coordinator
	for len(keys) > 0 {
		shard, count := c.locateKey(keys[0]), 1
		for count < min(len(keys), maxRequestKeyCount) && c.locateKey(keys[count]) == shard {
			count++
		}
		send(t.newRelease(shard, keys[:count]))
		keys = keys[count:]
	}
}
