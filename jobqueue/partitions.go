package jobqueue

import (
	"context"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
)

// The users of a queue may disagree on Config.Partitions, as they do during a rolling change. Each
// stores a count above 1 before it first uses it, unless a higher one is stored, so that the others
// find every partition that can hold a job or a counter.

const (
	// partitionCountLifetime is the documented time after which claims serve a partition that another user added.
	partitionCountLifetime = 10 * time.Second
	// partitionRefreshInterval leaves a second for the refresh.
	partitionRefreshInterval = partitionCountLifetime - time.Second
)

// partitionCache keeps the stored partition counts off the path of most transactions.
type partitionCache struct {
	mutex sync.RWMutex
	// counts holds the highest count seen per tenant. One that never commits, or is of another cluster, only adds empty partitions.
	counts map[string]int
	// committedCounts lets a writer skip its read.
	committedCounts map[clusterTenant]committedCount
	// generation ends, and is replaced, when a count increases.
	generation    context.Context
	endGeneration context.CancelFunc
}

// clusterTenant names a stored count. A Queue can outlive a restore, or be used with several clusters.
type clusterTenant struct {
	cluster coordinator.ClusterTag // Zero if the Txn is not of the Go client.
	tenant  string
}

func locateCount(txn Txn, tenant string) clusterTenant {
	if target := getClientTxn(txn); target != nil {
		return clusterTenant{target.GetClient().ClusterTag(), tenant}
	}
	return clusterTenant{tenant: tenant}
}

type committedCount struct {
	count  int // Invariant: at most the stored one.
	readAt time.Time
}

// countWriters holds, per key of a count, the highest start timestamp of a transaction in which any Queue has
// raised it. A transaction above it cannot read such a write before it is committed.
var countWriters = struct {
	sync.Mutex
	latestTS map[string]uint64
}{latestTS: map[string]uint64{}}

func recordCountWriter(txn Txn, key []byte) {
	startTS := txn.ID().StartTS
	countWriters.Lock()
	defer countWriters.Unlock()
	countWriters.latestTS[string(key)] = max(countWriters.latestTS[string(key)], startTS)
}

func mayHaveWrittenCount(txn Txn, key []byte) bool {
	startTS := txn.ID().StartTS
	countWriters.Lock()
	defer countWriters.Unlock()
	return startTS <= countWriters.latestTS[string(key)]
}

func newPartitionCache() *partitionCache {
	c := &partitionCache{counts: map[string]int{}, committedCounts: map[clusterTenant]committedCount{}}
	c.generation, c.endGeneration = context.WithCancel(context.Background())
	return c
}

// afterIncrease calls callback once any count has increased, unless unsubscribe is called first.
func (c *partitionCache) afterIncrease(callback func()) (unsubscribe func() bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return context.AfterFunc(c.generation, callback)
}

func (c *partitionCache) getCount(tenant string) int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.counts[tenant]
}

func (c *partitionCache) raiseCount(tenant string, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count > c.counts[tenant] {
		c.counts[tenant] = count
		c.endGeneration()
		c.generation, c.endGeneration = context.WithCancel(context.Background())
	}
}

// getCommittedCount trusts a count of an unknown cluster for one partitionRefreshInterval.
func (c *partitionCache) getCommittedCount(key clusterTenant) int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	committed := c.committedCounts[key]
	if key == (clusterTenant{tenant: key.tenant}) && time.Since(committed.readAt) > partitionRefreshInterval {
		return 0
	}
	return committed.count
}

func (c *partitionCache) setCommittedCount(key clusterTenant, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.committedCounts[key] = committedCount{count, time.Now()}
}

// refreshSchedule holds until when a partitionCache includes the counts of one cluster.
type refreshSchedule struct {
	mutex     sync.RWMutex
	refreshAt time.Time
	expiresAt time.Time // Zero until finishRefresh.
}

func (s *refreshSchedule) getRefreshTime() time.Time {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.refreshAt
}

// startRefresh reports whether the caller must load the counts. Concurrent claims then use the cached
// counts. They would otherwise all scan the same shard.
func (s *refreshSchedule) startRefresh(now time.Time) (isDue bool) {
	if now.Before(s.getRefreshTime()) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isDue = !now.Before(s.refreshAt); isDue {
		s.refreshAt = now.Add(partitionRefreshInterval)
	}
	return isDue
}

func (s *refreshSchedule) setRefreshTime(refreshAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshAt = refreshAt
}

// finishRefresh follows a successful load in the background.
func (s *refreshSchedule) finishRefresh(refreshAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshAt, s.expiresAt = refreshAt, refreshAt.Add(partitionCountLifetime-partitionRefreshInterval)
}

func (s *refreshSchedule) isCurrent() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return time.Now().Before(s.expiresAt)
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
	q.partitions.raiseCount(tenant, count)
	return count, nil
}

// isCountRecorded reports whether the stored count of tenant is known to cover the configured one.
func (q *Queue) isCountRecorded(txn Txn, tenant string) bool {
	count := q.PartitionCount(tenant)
	return count == 1 || q.partitions.getCommittedCount(locateCount(txn, tenant)) >= count
}

func (q *Queue) raiseStoredCount(ctx context.Context, txn Txn, tenant string, count int) error {
	storedCount, err := q.readPartitionCount(ctx, txn, tenant)
	if err != nil {
		return err
	}
	key := q.encodePartitionCountKey(tenant)
	if storedCount < count {
		recordCountWriter(txn, key)
		return txn.Put(key, binary.LittleEndian.AppendUint64(nil, uint64(count)))
	}
	if !mayHaveWrittenCount(txn, key) {
		q.partitions.setCommittedCount(locateCount(txn, tenant), storedCount)
	}
	return nil
}

// getCachedPartitionCount is like readPartitionCount, but reads once per partitionRefreshInterval,
// for all tenants together.
func (q *Queue) getCachedPartitionCount(ctx context.Context, txn Txn, tenant string) (count int, err error) {
	if cluster := getClient(txn); cluster != nil {
		q.refreshInBackground(ctx, cluster)
		q.refreshTenantCount(cluster, tenant)
	} else {
		err = q.refreshPartitionCounts(ctx, txn)
	}
	return q.partitions.getCount(tenant), err
}

// refreshPartitionCounts loads the counts in txn if that is due. After a failure, it leaves claims twice the whole
// seconds that the failure took, so that they continue while the shard of the counts is unreachable.
func (q *Queue) refreshPartitionCounts(ctx context.Context, txn Txn) error {
	schedule, startedAt := &q.getClusterState(nil).schedule, time.Now()
	if !schedule.startRefresh(startedAt) {
		return nil
	}
	err := q.scanPartitionCounts(ctx, txn, q.partitions.raiseCount)
	if err != nil {
		schedule.setRefreshTime(time.Now().Add(min(2*time.Since(startedAt).Truncate(time.Second), partitionRefreshInterval)))
	}
	return err
}

func (q *Queue) scanPartitionCounts(ctx context.Context, txn Txn, visit func(tenant string, count int)) error {
	prefix := q.encodePartitionCountKey("")
	for pair, err := range scanPrefix(ctx, txn, prefix) {
		if err != nil {
			return err
		}
		visit(string(pair.Key[len(prefix):]), decodePartitionCount(pair.Value))
	}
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
