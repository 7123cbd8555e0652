package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The budget is that of a node with the minimum memory limit, when other uses have shrunk it.
func TestManyStoresWithLittleDataStayWithinTheirBudget(t *testing.T) {
	const storeCount, keyCount, limit = 1024, 4, 8 << 20
	budget := NewBudget(limit)
	budget.blockSize, budget.segmentSize = maxBlockSize, maxBlockSize
	for range storeCount {
		store, _ := Open(newCountingSpace(), budget)
		for index := range keyCount {
			store.Put(formatKey(index), []byte("first"), Timestamp(3*index+1))
			store.Put(formatKey(index), []byte("second"), Timestamp(3*index+2))
			store.Delete(formatKey(index), Timestamp(3*index+3))
		}
		store.SetSafePoint(1)
	}
	require.Less(t, budget.Usage(), int64(limit))
}

func TestGarbageOfAFewKeysFillsWholeSegments(t *testing.T) {
	store, _ := openStore(1 << 30)
	keys := [][]byte{formatKey(0), make([]byte, 240)}
	store.Delete(keys[0], 1) // The safe point retains it, and so the oldest segment.
	for ts := range Timestamp(20_000) {
		store.Delete(keys[1], ts+2)
	}
	require.Less(t, store.cache.getSegmentCount(), 32+store.cache.getTotalBytes()/store.budget.segmentSize)
}
