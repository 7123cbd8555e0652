package shard

import (
	"maps"
	"time"

	"github.com/zeebo/xxh3"
)

const maxRecentKeyCount = 1024

// recentKeyTable holds a State for each key that has had a recent request. Keys with equal hashes share theirs.
// The zero value is empty.
type recentKeyTable[State any] struct {
	byKeyHash   map[uint64]*recentKey[State]
	nextPurgeAt time.Duration
}

type recentKey[State any] struct {
	state       State
	requestedAt time.Duration
}

// recordRequest returns the state of key, and whether it has had another request within retention.
func (t *recentKeyTable[State]) recordRequest(key []byte, now, retention time.Duration) (state *State, isRepeat bool) {
	if t.byKeyHash == nil {
		t.byKeyHash = map[uint64]*recentKey[State]{}
	}
	if now >= t.nextPurgeAt {
		t.nextPurgeAt = now + time.Second
		maps.DeleteFunc(t.byKeyHash, func(_ uint64, entry *recentKey[State]) bool { return now-entry.requestedAt > retention })
	}
	hash := xxh3.Hash(key)
	entry, isRepeat := t.byKeyHash[hash]
	if !isRepeat {
		if len(t.byKeyHash) >= maxRecentKeyCount {
			t.evictOldest()
		}
		entry = new(recentKey[State])
		t.byKeyHash[hash] = entry
	}
	entry.requestedAt = now
	return &entry.state, isRepeat
}

// evictOldest removes the entries in the older half of the range of request times.
func (t *recentKeyTable[State]) evictOldest() {
	oldest, latest := t.nextPurgeAt, time.Duration(0)
	for _, entry := range t.byKeyHash {
		oldest, latest = min(oldest, entry.requestedAt), max(latest, entry.requestedAt)
	}
	maps.DeleteFunc(t.byKeyHash, func(_ uint64, entry *recentKey[State]) bool { return entry.requestedAt <= (oldest+latest)/2 })
}
