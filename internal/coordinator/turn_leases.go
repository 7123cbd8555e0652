package coordinator

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// The inferred turn of a long attempt has a lease, so that a retry loop that has ended does not stop its keys for a whole
// attempt. A client cannot tell which transaction is the rerun, so it reports each candidate, and the leaders select by its age and
// by what it has used.

const (
	// leaseRetention outlasts the longest delay and the longest turn that follow a failure.
	leaseRetention = 2 * keyspace.MaxLockTTL
	// maxRenewingTxnCount bounds the renewals per shard and pinInterval.
	maxRenewingTxnCount = 16
	// maxRenewedRangeCount bounds the size of a renewal. A transaction with more keys and ranges reports the whole key space.
	maxRenewedRangeCount = rpc.MaxOtherKeyCount
)

// TurnLeases holds the shards on which the failure of a client's long attempt may have caused an inferred turn. It is
// safe for concurrent use by coordinators whose loops started together. The zero value is empty.
type TurnLeases struct {
	mutex     sync.Mutex
	failedAt  map[keyspace.GroupID]time.Duration
	hasShards atomic.Bool // Whether failedAt is not empty.
}

func (l *TurnLeases) recordFailure(failure *wire.AcquireTurnRequest, shardCount int, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasShards.Store(true)
	if l.failedAt == nil {
		l.failedAt = map[keyspace.GroupID]time.Duration{}
	}
	for _, key := range slices.Concat([][]byte{failure.Key}, failure.OtherKeys) {
		l.failedAt[keyspace.LocateKey(key, shardCount)] = now
	}
	for _, scanned := range failure.Ranges {
		for shard, last := keyspace.LocateShards(scanned.Start, scanned.End, shardCount); shard <= last; shard++ {
			l.failedAt[shard] = now
		}
	}
}

func (l *TurnLeases) listShards(now time.Duration) []keyspace.GroupID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.failedAt, func(_ keyspace.GroupID, failedAt time.Duration) bool { return now-failedAt > leaseRetention })
	l.hasShards.Store(len(l.failedAt) > 0)
	return slices.Sorted(maps.Keys(l.failedAt))
}

// recordLongFailure follows the open request failure of t. Its threshold allows for a leader that overestimates the duration.
func (t *Txn) recordLongFailure(failure *wire.AcquireTurnRequest) {
	if c := t.coordinator; !t.isResumed && c.loop.Now()-t.pinnedAt >= rpc.MaxUnleasedDuration*3/4 {
		c.turnLeases.recordFailure(failure, c.shardCount, c.loop.Now())
	}
}

func (t *Txn) mayRenewTurns() bool {
	return t.coordinator.turnLeases.hasShards.Load() && !t.options.ReadOnly && !t.hasLinkedAttempts()
}

// addRenewedKeys is addRenewedRange for single keys.
func (t *Txn) addRenewedKeys(keys ...[]byte) {
	if t.mayRenewTurns() {
		for _, key := range keys {
			t.addRenewedRange(KeyRange{key, keyspace.Successor(key)})
		}
	}
}

// addRenewedRange lets t renew the turns that overlap keyRange, which it reads or writes. It copies keyRange.
func (t *Txn) addRenewedRange(keyRange KeyRange) {
	if !t.mayRenewTurns() || t.renewedRangeCount > maxRenewedRangeCount {
		return
	}
	if t.renewedRangeCount++; t.renewedRangeCount > maxRenewedRangeCount {
		t.coordinator.loop.Post(func() { t.renewedRanges = []*wire.KeyRange{{}} })
		return
	}
	added := &wire.KeyRange{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)}
	t.coordinator.loop.Post(func() { t.renewedRanges = append(t.renewedRanges, added) })
}

// renewTurnLeases is called once per pinInterval while a transaction is open.
func (c *Coordinator) renewTurnLeases() {
	now, txnCount := c.loop.Now(), 0
	shards := c.turnLeases.listShards(now)
	for t := range c.pin.txns.iterate {
		if len(shards) == 0 || c.isClosed || now-t.pinnedAt < pinInterval || txnCount == maxRenewingTxnCount {
			return
		}
		if len(t.renewedRanges) == 0 {
			continue
		}
		txnCount++
		for _, shard := range shards {
			body := &wire.AcquireTurnRequest{Ticket: t.startTS.Load(), IsRenewal: true, Ranges: t.renewedRanges}
			c.router.Send(&wire.Request{Group: shard, Body: &wire.Request_AcquireTurn{AcquireTurn: body}})
		}
	}
}
