package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxReportedCount and maxReportedKeySize bound each list of keys in a Report.
	maxReportedCount   = 4
	maxReportedKeySize = 128
	// minReportedLockAge leaves out the locks of ordinary commits.
	minReportedLockAge = 100 * time.Millisecond

	maxContendedKeyCount = 32
	contentionHalfLife   = 10 * time.Second
)

// contentionSummary finds the keys with the most conflicts and waits, by the Misra-Gries algorithm:
// a count is never too high, and too low by at most 1/maxContendedKeyCount of all events. Counts
// halve every contentionHalfLife.
type contentionSummary struct {
	keys   []contendedKey // Invariant: every count is positive.
	period int64          // The half-lives that the counts reflect.
}

type contendedKey struct {
	hash  uint64
	key   *wire.KeyPrefix
	count uint64
}

func (c *contentionSummary) record(key []byte, now time.Duration) {
	c.decay(now)
	hash := xxh3.Hash(key)
	switch index := slices.IndexFunc(c.keys, func(entry contendedKey) bool { return entry.hash == hash }); {
	case index >= 0:
		c.keys[index].count++
	case len(c.keys) < maxContendedKeyCount:
		c.keys = append(c.keys, contendedKey{hash: hash, key: newKeyPrefix(key), count: 1})
	default:
		c.reduceCounts(func(count uint64) uint64 { return count - 1 })
	}
}

func (c *contentionSummary) decay(now time.Duration) {
	if period := int64(now / contentionHalfLife); period > c.period {
		c.reduceCounts(func(count uint64) uint64 { return count >> (period - c.period) })
		c.period = period
	}
}

func (c *contentionSummary) reduceCounts(reduce func(count uint64) uint64) {
	for index := range c.keys {
		c.keys[index].count = reduce(c.keys[index].count)
	}
	c.keys = slices.DeleteFunc(c.keys, func(entry contendedKey) bool { return entry.count == 0 })
}

// listTopKeys returns the keys with the highest counts, in descending order.
func (c *contentionSummary) listTopKeys(now time.Duration) (keys []*wire.ContendedKey) {
	c.decay(now)
	slices.SortStableFunc(c.keys, func(a, b contendedKey) int { return cmp.Compare(b.count, a.count) })
	for _, entry := range c.keys[:min(len(c.keys), maxReportedCount)] {
		keys = append(keys, &wire.ContendedKey{Key: entry.key, Count: entry.count})
	}
	return keys
}

// listOldestLocks describes one lock of each of the oldest txns, oldest first.
func listOldestLocks(txns []*preparedTxn, now time.Duration) (locks []*wire.OldLock) {
	var oldest []*preparedTxn
	for _, txn := range txns {
		if len(txn.Prewrite.Mutations) == 0 || now-txn.CreatedAt < minReportedLockAge {
			continue
		}
		index := len(oldest)
		for index > 0 && oldest[index-1].CreatedAt > txn.CreatedAt {
			index--
		}
		oldest = slices.Insert(oldest, index, txn)[:min(len(oldest)+1, maxReportedCount)]
	}
	for _, txn := range oldest {
		locks = append(locks, &wire.OldLock{
			Key: newKeyPrefix(txn.Prewrite.Mutations[0].Key), StartTs: txn.Prewrite.StartTs, Primary: newKeyPrefix(txn.Prewrite.Primary),
			AgeMs: uint64((now - txn.CreatedAt).Milliseconds()), WaiterCount: uint32(len(txn.Leader.waiters)),
		})
	}
	return locks
}

// newKeyPrefix copies the start of key, which may alias a large frame.
func newKeyPrefix(key []byte) *wire.KeyPrefix {
	return &wire.KeyPrefix{Data: slices.Clone(key[:min(len(key), maxReportedKeySize)]), Truncated: len(key) > maxReportedKeySize}
}
