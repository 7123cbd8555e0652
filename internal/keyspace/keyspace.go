// Package keyspace defines what clients and nodes must agree on: the mapping from keys to shards,
// the size limits and the spacing of timestamps. Changing any of it changes the data format.
package keyspace

import (
	"bytes"
	"time"

	"github.com/zeebo/xxh3"
)

// GroupID identifies a Raft group. Shards are the groups from 1 to the shard count.
type GroupID = uint32

// MetadataGroup holds the membership, the shard map and the timestamp oracle.
const MetadataGroup GroupID = 0

// Timestamp orders events. It has no relation to any clock.
type Timestamp = uint64

// TimestampStep is the distance between the timestamps that the oracle issues, which are its
// multiples. The values in between are left for commit timestamps that shards compute.
const TimestampStep Timestamp = 256

// Size limits, checked by clients and by shards.
const (
	MaxKeySize   = 8 << 10
	MaxValueSize = 1 << 20
	MaxTxnSize   = 10 << 20 // The sum of the written keys and values.
	MaxTxnKeys   = 100_000
)

// CounterSize is the length of the values that an add reads and writes.
const CounterSize = 8

// MaxLockTTL is the highest TTL of a lock.
const MaxLockTTL = 10 * time.Minute

// LocateKey returns the shard of key: a hash of its first non-empty {tag}, or of the whole key.
func LocateKey(key []byte, shardCount int) GroupID {
	if tag, _, ok := findTag(key); ok {
		key = tag
	}
	return GroupID(xxh3.Hash(key)%uint64(shardCount)) + 1
}

// LocateRange returns the only shard that can hold keys in [start, end). ok is false if there may
// be several. An empty end means no upper bound.
func LocateRange(start, end []byte, shardCount int) (shard GroupID, ok bool) {
	if shardCount == 1 {
		return 1, true
	}
	if len(end) == len(start)+1 && end[len(start)] == 0 && bytes.HasPrefix(end, start) { // The range is one key.
		return LocateKey(start, shardCount), true
	}
	_, prefixLength, ok := findTag(start)
	if !ok || len(end) == 0 || bytes.Compare(end, PrefixEnd(start[:prefixLength])) > 0 {
		return 0, false
	}
	return LocateKey(start, shardCount), true
}

// LocateShards returns the closed interval of the shards that can hold keys in [start, end).
func LocateShards(start, end []byte, shardCount int) (first, last GroupID) {
	if shard, ok := LocateRange(start, end, shardCount); ok {
		return shard, shard
	}
	return 1, GroupID(shardCount)
}

// GetLowestKey returns the lowest valid key that is not below start.
func GetLowestKey(start []byte) []byte {
	if len(start) == 0 {
		return []byte{0}
	}
	return start
}

// findTag returns the first non-empty tag of key and the length of the prefix that ends with it.
func findTag(key []byte) (tag []byte, prefixLength int, ok bool) {
	for rest := key; ; {
		if _, rest, ok = bytes.Cut(rest, []byte{'{'}); !ok {
			return nil, 0, false
		}
		if tag, rest, ok = bytes.Cut(rest, []byte{'}'}); !ok {
			return nil, 0, false
		}
		if len(tag) > 0 {
			return tag, len(key) - len(rest), true
		}
	}
}

// PrefixEnd returns the lowest key above all keys that start with prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}

// Successor returns the lowest key above key.
func Successor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}
