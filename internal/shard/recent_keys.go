package shard

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// An eviction keeps the newestKeyCount entries with the latest requests, and sampledKeyCount of the others.
	newestKeyCount    = 512
	sampledKeyCount   = 512
	maxRecentKeyCount = 2*newestKeyCount + sampledKeyCount
)

// keyState is the constraint on the State of a recentKeyTable.
type keyState interface {
	// getRetentionWeight is proportional to the time for which a full table keeps the state without a request.
	getRetentionWeight(now time.Duration) float64
}

// recentKeyTable holds a State for each key that has had a recent request. Keys with equal hashes share theirs.
// The zero value is empty.
type recentKeyTable[State keyState] struct {
	byKeyHash   map[uint64]*recentKey[State]
	nextPurgeAt time.Duration
}

type recentKey[State keyState] struct {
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
			t.evictEntries(now)
		}
		entry = new(recentKey[State])
		t.byKeyHash[hash] = entry
	}
	entry.requestedAt = now
	return &entry.state, isRepeat
}

// evictEntries keeps a weighted random sample of the older entries. Eviction by age alone would remove the state of a
// slow retry loop between each two of its attempts, if requests for other keys fill the table in less time.
func (t *recentKeyTable[State]) evictEntries(now time.Duration) {
	type candidate struct {
		hash     uint64
		age      time.Duration
		priority float64
	}
	candidates := make([]candidate, 0, len(t.byKeyHash))
	for hash, entry := range t.byKeyHash {
		candidates = append(candidates, candidate{hash, now - entry.requestedAt, entry.getPriority(hash, now)})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.age, b.age), cmp.Compare(a.hash, b.hash)) })
	older := candidates[newestKeyCount:]
	slices.SortFunc(older, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.hash, b.hash))
	})
	for _, evicted := range older[sampledKeyCount:] {
		delete(t.byKeyHash, evicted.hash)
	}
}

// getPriority returns weight / (age * uniform), where uniform is in (0, 1] and changes only with a request. The probability
// that an entry reaches an age is thus proportional to weight / age, however many evictions precede that.
func (k *recentKey[State]) getPriority(hash uint64, now time.Duration) float64 {
	uniform := 1 - rand.New(rand.NewPCG(hash, uint64(k.requestedAt))).Float64()
	return k.state.getRetentionWeight(now) / (max(now-k.requestedAt, 1).Seconds() * uniform)
}
