package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// A request names at most this many keys or ranges, which bounds its size and the time for which it
// occupies a leader.
const maxRequestKeyCount = 512

// pendingReads tracks a transaction's read and scan requests. One whose caller has stopped waiting
// would otherwise stay behind a lock for up to MaxLockTTL.
type pendingReads struct {
	requests []*wire.Request // Those sent since count was last 0.
	count    int
}

func (t *Txn) callRead(request *wire.Request, done func(*wire.Response)) {
	t.reads.requests, t.reads.count = append(t.reads.requests, request), t.reads.count+1
	t.coordinator.call(request, func(response *wire.Response) {
		if t.reads.count--; t.reads.count == 0 {
			t.reads.requests = t.reads.requests[:0]
		}
		done(response)
	})
}

// cancelReads spares skip-locked scans, whose responses name the reservations to release.
func (t *Txn) cancelReads() {
	for _, request := range t.reads.requests {
		if !request.GetScan().GetSkipLocked() {
			t.coordinator.router.Cancel(request)
		}
	}
}

// Read is a lookup of some keys in the transaction's snapshot. Call Fetch, and after done(nil)
// TakeValues. A caller may also drop a Read without waiting for done.
type Read struct {
	txn   *Txn
	items []readItem // In the order of the caller's keys.
	// remote holds the items that the write buffer does not answer, by shard, and keys their keys.
	remote []*readItem
	keys   [][]byte
	join   join
}

type readItem struct {
	key   []byte
	shard keyspace.GroupID
	value *wire.Value // Nil if the write buffer answers.
}

// NewRead prepares a lookup of keys, which it copies.
func (t *Txn) NewRead(keys [][]byte) (*Read, error) {
	if err := cmp.Or(t.checkOpen(), checkKeys(keys)); err != nil {
		return nil, err
	}
	r := &Read{txn: t, items: make([]readItem, len(keys)), remote: make([]*readItem, 0, len(keys))}
	buffer := slices.Concat(keys...)
	for index, key := range keys {
		item := &r.items[index]
		item.key, buffer = buffer[:len(key):len(key)], buffer[len(key):]
		if !t.keys.get(key).isOverwritten() {
			item.shard = t.coordinator.locateKey(key)
			r.remote = append(r.remote, item)
		}
	}
	slices.SortFunc(r.remote, func(a, b *readItem) int { return cmp.Compare(a.shard, b.shard) })
	r.keys = make([][]byte, len(r.remote))
	for index, item := range r.remote {
		r.keys[index] = item.key
	}
	return r, nil
}

// Fetch reads from all shards in parallel.
func (r *Read) Fetch(done func(error)) {
	if len(r.remote) == 0 {
		done(nil)
		return
	}
	r.join.done = done
	r.txn.coordinator.loop.Post(func() {
		start := 0
		for index, item := range r.remote {
			if end := index + 1; end == len(r.remote) || r.remote[end].shard != item.shard {
				r.join.pendingCount++
				r.fetchShard(start, end)
				start = end
			}
		}
	})
}

// fetchShard reads r.remote[start:end], which share a shard, in as many requests as necessary.
func (r *Read) fetchShard(start, end int) {
	shard, keyCount := r.remote[start].shard, min(end-start, maxRequestKeyCount)
	body := &wire.ReadRequest{Ts: r.txn.id.StartTS, Keys: r.keys[start : start+keyCount]}
	r.txn.callRead(&wire.Request{Group: shard, Body: &wire.Request_Read{Read: body}}, func(response *wire.Response) {
		values, err := response.GetRead().GetValues(), convertError(shard, response.Error)
		if err == nil && (len(values) == 0 || len(values) > keyCount) {
			err = fmt.Errorf("%w: shard %d returned %d values for %d keys", errInternal, shard, len(values), keyCount)
		}
		if err != nil {
			r.join.complete(err)
			return
		}
		for index, value := range values {
			r.remote[start+index].value = value
		}
		if next := start + len(values); next < end {
			r.fetchShard(next, end)
		} else {
			r.join.complete(nil)
		}
	})
}

// TakeValues adds the keys to the read set and returns a copy of each value, or nil for an absent
// key. The values include the transaction's own writes.
func (r *Read) TakeValues() ([][]byte, error) {
	table := &r.txn.keys
	values := make([][]byte, len(r.items))
	for index, item := range r.items {
		use := table.get(item.key)
		if item.value != nil && !r.txn.options.ReadOnly {
			use.isRead, use.isChanged, use.isQueued = true, use.isChanged || item.value.Changed, item.value.Queued
			table.set(item.key, use)
		}
		value, exists, err := applyMutation(use.mutation, item.value.GetValue(), item.value.GetFound())
		if err != nil {
			return nil, err
		}
		if exists {
			values[index] = copyValue(value)
		}
	}
	return values, nil
}
