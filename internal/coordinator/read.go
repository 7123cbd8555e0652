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

// cancelReads ends the requests whose caller has stopped waiting, which could otherwise stay behind
// a lock for up to MaxLockTTL.
func (t *Txn) cancelReads() {
	for request := range t.pendingReads.iterate {
		t.coordinator.router.Cancel(request)
	}
}

// Read is a lookup of some keys in the transaction's snapshot. Call Fetch, and after done(nil)
// TakeValues. A caller may also drop a Read without waiting for done.
type Read struct {
	txn    *Txn
	items  []readItem // In the order of the caller's keys.
	shards []shardRead
	join   join
}

type readItem struct {
	key   []byte
	shard keyspace.GroupID
	value *wire.Value // Nil if the write buffer answers.
}

// shardRead is one shard's part of a Read. It embeds its messages to save allocations.
type shardRead struct {
	request wire.Request
	body    wire.Request_Read
	read    wire.ReadRequest
	node    listNode[wire.Request]
	items   []*readItem // Those without a value yet.
	keys    [][]byte    // Of items.
}

// NewRead prepares a lookup of keys, which it copies.
func (t *Txn) NewRead(keys [][]byte) (*Read, error) {
	if err := cmp.Or(t.checkOpen(), checkKeys(keys)); err != nil {
		return nil, err
	}
	r := &Read{txn: t, items: make([]readItem, len(keys))}
	buffer, remote := slices.Concat(keys...), make([]*readItem, 0, len(keys))
	for index, key := range keys {
		item := &r.items[index]
		item.key, buffer = buffer[:len(key):len(key)], buffer[len(key):]
		if !t.keys.get(key).isOverwritten() {
			item.shard = t.coordinator.locateKey(key)
			remote = append(remote, item)
		}
	}
	r.splitByShard(remote)
	return r, nil
}

func (r *Read) splitByShard(items []*readItem) {
	slices.SortFunc(items, func(a, b *readItem) int { return cmp.Compare(a.shard, b.shard) })
	r.shards = make([]shardRead, 0, min(len(items), r.txn.coordinator.shardCount))
	keys, start := make([][]byte, len(items)), 0
	for index, item := range items {
		keys[index] = item.key
		if end := index + 1; end == len(items) || items[end].shard != item.shard {
			r.shards = r.shards[:len(r.shards)+1]
			s := &r.shards[len(r.shards)-1]
			s.request.Group, s.request.Body, s.body.Read, s.read.Ts = item.shard, &s.body, &s.read, r.txn.id.StartTS
			s.items, s.keys, start = items[start:end], keys[start:end], end
		}
	}
}

// Fetch reads from all shards in parallel.
func (r *Read) Fetch(done func(error)) {
	if len(r.shards) == 0 {
		done(nil)
		return
	}
	r.join = join{pendingCount: len(r.shards), done: done}
	r.txn.coordinator.loop.Post(func() {
		for index := range r.shards {
			r.fetchShard(&r.shards[index])
		}
	})
}

// fetchShard sends as many requests as the shard needs to return all values.
func (r *Read) fetchShard(s *shardRead) {
	s.read.Keys = s.keys[:min(len(s.keys), maxRequestKeyCount)]
	r.txn.pendingReads.pushBack(&s.node, &s.request)
	r.txn.coordinator.call(&s.request, func(response *wire.Response) {
		r.txn.pendingReads.remove(&s.node)
		if err := s.storeValues(response); err != nil || len(s.keys) == 0 {
			r.join.complete(err)
		} else {
			r.fetchShard(s)
		}
	})
}

func (s *shardRead) storeValues(response *wire.Response) error {
	values := response.GetRead().GetValues()
	switch {
	case response.Error != nil:
		return convertError(s.request.Group, response.Error)
	case len(values) == 0 || len(values) > len(s.read.Keys):
		return fmt.Errorf("%w: shard %d returned %d values for %d keys", errInternal, s.request.Group, len(values), len(s.read.Keys))
	}
	for index, value := range values {
		s.items[index].value = value
	}
	s.items, s.keys = s.items[len(values):], s.keys[len(values):]
	return nil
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
