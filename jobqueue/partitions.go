package jobqueue

import (
	"context"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"sync"
	"time"
)

// The users of a queue may disagree on Config.Partitions, as they do during a rolling change. Each
// stores a count above 1 before it first uses it, unless a higher one is stored, so that the others
// find every partition that can hold a job or a counter.

// partitionRefreshInterval is the longest time for which claims miss a partition that another user added.
const partitionRefreshInterval = 10 * time.Second

// partitionCache keeps the stored partition counts off the path of most transactions.
type partitionCache struct {
	mutex     sync.RWMutex
	counts    map[string]int // Invariant: at most the committed count of the tenant.
	refreshAt time.Time
	// latestWriterTS is the highest start timestamp of a transaction in which the Queue has raised a
	// count. A transaction above it cannot read such a write before it is committed.
	latestWriterTS uint64
	// generation ends, and is replaced, when a count increases.
	generation    context.Context
	endGeneration context.CancelFunc
}

func newPartitionCache() *partitionCache {
	c := &partitionCache{counts: map[string]int{}}
	c.generation, c.endGeneration = context.WithCancel(context.Background())
	return c
}

// afterIncrease calls callback once any count has increased, unless unsubscribe is called first.
func (c *partitionCache) afterIncrease(callback func()) (unsubscribe func() bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return context.AfterFunc(c.generation, callback)
}

func (c *partitionCache) getCount(tenant string) (count int, refreshAt time.Time) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.counts[tenant], c.refreshAt
}

// storeCount caches a count that txn has read.
func (c *partitionCache) storeCount(txn Txn, tenant string, count int) {
	startTS := txn.ID().StartTS
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTS > c.latestWriterTS && count > c.counts[tenant] {
		c.counts[tenant] = count
		c.endGeneration()
		c.generation, c.endGeneration = context.WithCancel(context.Background())
	}
}

func (c *partitionCache) recordWriter(txn Txn) {
	startTS := txn.ID().StartTS
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latestWriterTS = max(c.latestWriterTS, startTS)
}

func (c *partitionCache) setRefreshTime(refreshAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshAt = refreshAt
}

// decodePartitionCount returns 0 for an absent or malformed value, which the next writer replaces.
func decodePartitionCount(value []byte) int {
	if len(value) != integerSize {
		return 0
	}
	return int(min(binary.LittleEndian.Uint64(value), MaxPartitionCount))
}

// readPartitionCount returns the stored count of tenant, or 0.
func (q *Queue) readPartitionCount(ctx context.Context, txn Txn, tenant string) (int, error) {
	values, err := txn.BatchGet(ctx, [][]byte{q.encodePartitionCountKey(tenant)})
	if err != nil || values[0] == nil {
		return 0, err
	}
	count := decodePartitionCount(values[0])
	q.partitions.storeCount(txn, tenant, count)
	return count, nil
}

// recordPartitionCount raises the stored count of tenant to the configured one.
func (q *Queue) recordPartitionCount(ctx context.Context, txn Txn, tenant string) error {
	count := q.PartitionCount(tenant)
	if count == 1 {
		return nil
	}
	if cachedCount, _ := q.partitions.getCount(tenant); cachedCount >= count {
		return nil
	}
	if storedCount, err := q.readPartitionCount(ctx, txn, tenant); err != nil || storedCount >= count {
		return err
	}
	q.partitions.recordWriter(txn)
	return txn.Put(q.encodePartitionCountKey(tenant), binary.LittleEndian.AppendUint64(nil, uint64(count)))
}

// getCachedPartitionCount is like readPartitionCount, but reads once per partitionRefreshInterval,
// for all tenants together.
func (q *Queue) getCachedPartitionCount(ctx context.Context, txn Txn, tenant string) (int, error) {
	count, refreshAt := q.partitions.getCount(tenant)
	if time.Until(refreshAt) > 0 {
		return count, nil
	}
	// Concurrent claims use the cached counts. They would otherwise all scan the same shard.
	q.partitions.setRefreshTime(time.Now().Add(partitionRefreshInterval))
	err := q.loadPartitionCounts(ctx, txn)
	if err != nil && refreshAt.IsZero() {
		q.partitions.setRefreshTime(refreshAt)
	}
	count, _ = q.partitions.getCount(tenant)
	return count, err
}

func (q *Queue) loadPartitionCounts(ctx context.Context, txn Txn) error {
	prefix := q.encodePartitionCountKey("")
	for pair, err := range scanPrefix(ctx, txn, prefix) {
		if err != nil {
			return err
		}
		q.partitions.storeCount(txn, string(pair.Key[len(prefix):]), decodePartitionCount(pair.Value))
	}
	q.partitions.setRefreshTime(time.Now().Add(partitionRefreshInterval))
	return nil
}

// iterateServedPartitions yields partition and those below storedCount that equal it modulo
// configuredCount. It starts at a random one, so that none starves.
func iterateServedPartitions(partition, configuredCount, storedCount int) iter.Seq[int] {
	return func(yield func(int) bool) {
		servedCount := 1 + max(0, storedCount-1-partition)/configuredCount
		offset := rand.IntN(servedCount)
		for index := range servedCount {
			if !yield(partition + (offset+index)%servedCount*configuredCount) {
				return
			}
		}
	}
}
