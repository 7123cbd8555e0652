package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A reservation that expires during a slow claim gives its entry to a second claim, which then waits for the same slow shard and
// conflicts with the first. So the coordinator renews reservations while their transaction waits for the cluster, but not while it
// waits for its caller. See journal/bug-claims-multiply-with-latency.md.
const (
	// reservationRenewalInterval allows for a lost heartbeat within the leader's timeout.
	reservationRenewalInterval = 150 * time.Millisecond
	// maxRenewalDuration returns an entry to the other clients if only this one cannot reach a shard.
	maxRenewalDuration = RequestTimeout
)

// txnReservations is what the skip-locked scans of a transaction hold. It belongs to the loop.
type txnReservations struct {
	owner      uint64 // The StartTS, or a random number that is none if an early read asks first.
	keys       [][]byte
	shards     []keyspace.GroupID
	firstShard [1]keyspace.GroupID // The usual storage of shards.
	scannedAt  time.Duration       // When the latest scan was sent.
	slot       slot                // In Coordinator.reservers.
	isWaiting  bool                // A read or the commit is in progress.
}

func (t *Txn) getReservationOwner() uint64 {
	r := &t.reservations
	if r.owner = cmp.Or(r.owner, t.startTS.Load()); r.owner == 0 {
		r.owner = t.coordinator.loop.Rand().Uint64() | 1
	}
	return r.owner
}

// startReserving precedes a skip-locked scan of shard, and returns its Owner. The renewals do not wait for the response, which may be slow too.
func (t *Txn) startReserving(shard keyspace.GroupID) uint64 {
	c, r := t.coordinator, &t.reservations
	if r.shards == nil {
		r.shards = r.firstShard[:0]
	}
	if !slices.Contains(r.shards, shard) {
		r.shards = append(r.shards, shard)
	}
	if r.scannedAt = c.loop.Now(); r.slot == 0 && !t.isReleased {
		r.slot = c.reservers.add(t, r.scannedAt)
		c.scheduleReservationRenewal()
	}
	return t.getReservationOwner()
}

func (c *Coordinator) scheduleReservationRenewal() {
	if !c.isReservationRenewalScheduled && !c.reservers.isEmpty() {
		c.isReservationRenewalScheduled = true
		c.loop.After(reservationRenewalInterval, c.renewReservations)
	}
}

// renewReservations sends at most one heartbeat per shard.
func (c *Coordinator) renewReservations() {
	now, due := c.loop.Now(), map[keyspace.GroupID][]uint64{}
	for t, startedAt := range c.reservers.iterate {
		switch r, age := &t.reservations, now-*startedAt; {
		case age >= maxRenewalDuration || c.isClosed:
			c.reservers.remove(&r.slot)
		case age >= reservationRenewalInterval && r.isWaiting:
			for _, shard := range r.shards {
				due[shard] = append(due[shard], r.owner)
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(due)) {
		c.router.Send(&wire.Request{Group: shard, Body: &wire.Request_Heartbeat{Heartbeat: &wire.HeartbeatRequest{ReservationOwners: due[shard]}}})
	}
	c.isReservationRenewalScheduled = false
	c.scheduleReservationRenewal()
}

// recordReservations takes the page of a skip-locked scan, which may be nil. It removes the PrimaryShards that have responded
// since the scan was sent. The caller would ping them, and their number grows with the concurrent claims.
func (t *Txn) recordReservations(page *wire.ScanResponse) {
	if len(page.GetPrimaryShards()) > 0 {
		page.PrimaryShards = slices.DeleteFunc(page.PrimaryShards, func(shard keyspace.GroupID) bool {
			return t.coordinator.router.HasRespondedSince(shard, t.reservations.scannedAt)
		})
	}
	for _, entry := range page.GetEntries() {
		t.reservations.keys = append(t.reservations.keys, entry.Key)
	}
	if t.isReleased {
		t.releaseReservations()
	}
}

// forgetWrittenReservations drops the reservations that successful prewrites replaced with locks.
func (t *Txn) forgetWrittenReservations() {
	t.reservations.keys = slices.DeleteFunc(t.reservations.keys, func(key []byte) bool { return t.keys.Get(key).Mutation != nil })
}

// KeepReservations lets the reservations of keys last until their timeout, instead of until the end of t. It retains keys.
func (t *Txn) KeepReservations(keys map[string]bool) {
	t.coordinator.loop.Post(func() {
		t.reservations.keys = slices.DeleteFunc(t.reservations.keys, func(key []byte) bool { return keys[string(key)] })
	})
}

func (t *Txn) releaseReservations() {
	t.coordinator.reservers.remove(&t.reservations.slot)
	t.sendReleases(t.reservations.keys)
	t.reservations.keys = nil
}

// releaseInheritedReservations frees the entries that scans may have reserved before Resume, so that the rerun of an
// aborted transaction does not skip them. The read set lists them. Without one, the deletions show those that were taken.
func (t *Txn) releaseInheritedReservations() {
	keysByShard := map[keyspace.GroupID][][]byte{}
	for key, use := range t.keys.All {
		if use.IsRead || use.Mutation.GetOperation() == wire.Operation_DELETE {
			shard := t.layout.LocateKey(aliasBytes(key))
			keysByShard[shard] = append(keysByShard[shard], []byte(key))
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(keysByShard)) {
		t.sendReleases(keysByShard[shard])
	}
}

func (t *Txn) releaseSomeReservations(isReleased map[string]bool) {
	t.sendReleases(slices.DeleteFunc(slices.Clone(t.reservations.keys), func(key []byte) bool { return !isReleased[string(key)] }))
	t.reservations.keys = slices.DeleteFunc(t.reservations.keys, func(key []byte) bool { return isReleased[string(key)] })
}

// sendReleases sends one request per run of keys on a shard. A page is such a run.
func (t *Txn) sendReleases(keys [][]byte) {
	c := t.coordinator
	for len(keys) > 0 {
		shard, count := t.layout.LocateKey(keys[0]), 1
		for count < min(len(keys), maxRequestKeyCount) && t.layout.LocateKey(keys[count]) == shard {
			count++
		}
		body := &wire.ReleaseReservationsRequest{StartTs: t.getReservationOwner(), Keys: keys[:count]}
		c.router.Send(&wire.Request{Group: shard, Body: &wire.Request_ReleaseReservations{ReleaseReservations: body}})
		keys = keys[count:]
	}
}
