package locktable

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/internal/keyspace"
)

const (
	// holderCacheBytesPerTxn bounds a lockHolderCache, apart from its latest entry.
	holderCacheBytesPerTxn = 256
	// holderCacheEntryOverhead is about the size of an entry without its bounds and holders.
	holderCacheEntryOverhead = 128
)

// Holders lists the undecided transactions that hold a lock in one range.
type Holders struct {
	startTimestamps []keyspace.Timestamp // Ascending.
	digests         []uint64             // digests[count] covers the first count transactions.
}

// GetDigest returns wire.ReadResponse.LockDigest for ts. It does not depend on the leader, except for the outcomes that it knows.
func (h Holders) GetDigest(ts keyspace.Timestamp) uint64 {
	count, _ := slices.BinarySearch(h.startTimestamps, ts)
	return h.digests[count]
}

// lockHolderCache lets the watches of one range share one pass over the transactions.
type lockHolderCache struct {
	byBounds  map[[2]string]Holders
	byteCount int
}

// FindHolders returns the holders of [start, end), and the number of transactions that it has visited. An empty end means no upper bound.
func (t *Table[A]) FindHolders(start, end string) (holders Holders, visitCount int) {
	cache, bounds := &t.holderCache, [2]string{start, end}
	if cached, exists := cache.byBounds[bounds]; exists {
		return cached, 0
	}
	startKey, endKey := []byte(start), []byte(end)
	for _, txn := range t.txns {
		if txn.release == nil && HasMutationInRange(txn.Prewrite.Mutations, startKey, endKey) {
			holders.startTimestamps = append(holders.startTimestamps, txn.Prewrite.StartTs)
		}
	}
	slices.Sort(holders.startTimestamps)
	holders.digests = make([]uint64, len(holders.startTimestamps)+1)
	var encoded [8]byte
	for index, startTS := range holders.startTimestamps {
		binary.LittleEndian.PutUint64(encoded[:], startTS)
		holders.digests[index+1] = holders.digests[index] ^ xxh3.Hash(encoded[:])
	}
	if cache.byteCount == 0 || cache.byteCount > holderCacheBytesPerTxn*len(t.txns) {
		*cache = lockHolderCache{byBounds: map[[2]string]Holders{}}
	}
	cache.byBounds[bounds] = holders
	cache.byteCount += holderCacheEntryOverhead + len(start) + len(end) + 8*(cap(holders.startTimestamps)+len(holders.digests))
	return holders, len(t.txns)
}
