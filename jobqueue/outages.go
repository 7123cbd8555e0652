package jobqueue

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
)

// The keys of a job are on several shards, so an unavailable shard soon has a job at the head of every partition.
// Once an operation has met that shard, later ones pass such jobs, as they pass locked entries. The same
// holds for a job whose record or lease has a lock with its primary on that shard.

const (
	// maxPassedCount bounds the entries that one operation passes. The next one continues after them.
	maxPassedCount = 1000
	// Operations start at the head again after minHeadRescanDelay, plus headRescanDelayPerEntry for each passed entry.
	minHeadRescanDelay      = time.Second
	headRescanDelayPerEntry = time.Millisecond
	// blockedPartitionPause is how long workers do not watch a partition that had only such jobs, which keep a watch firing.
	blockedPartitionPause = 250 * time.Millisecond
)

// passedHead is the start of an index partition in which operations have passed jobs.
type passedHead struct {
	resumeKey    []byte
	passedCount  int
	rescanAt     time.Time
	blockedUntil time.Time
}

// passedHeadTable is indexed by the prefix of a partition. The zero value is empty.
type passedHeadTable struct {
	mutex       sync.Mutex
	byPrefix    map[string]passedHead
	nextPurgeAt time.Time
}

// getHead returns the zero value once an operation must start at the head again.
func (t *passedHeadTable) getHead(prefix []byte) passedHead {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if head, exists := t.byPrefix[string(prefix)]; exists && time.Now().Before(head.rescanAt) {
		return head
	}
	return passedHead{}
}

func (t *passedHeadTable) setHead(prefix []byte, head passedHead) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.After(t.nextPurgeAt) {
		current := map[string]passedHead{}
		for prefix, head := range t.byPrefix {
			if now.Before(head.rescanAt) {
				current[prefix] = head
			}
		}
		t.byPrefix, t.nextPurgeAt = current, now.Add(minHeadRescanDelay)
	}
	t.byPrefix[string(prefix)] = head
}

// passUnavailablePartitions omits those of the Ready partitions of tenant whose shard is unavailable. If that holds
// for all, it omits none, so that the claim fails as it does with a single partition.
func (q *Queue) passUnavailablePartitions(txn Txn, tenant string, partitions iter.Seq[int]) iter.Seq[int] {
	target := getClientTxn(txn)
	if target == nil || q.config.Plain {
		return partitions
	}
	return func(yield func(int) bool) {
		hasAvailablePartition := false
		for partition := range partitions {
			if prefix := q.appendIndexPrefix(nil, Ready, tenant, partition); !target.GetClient().IsUnavailable(prefix) {
				hasAvailablePartition = true
				if target.CheckShardsOnFailure(slices.Values([][]byte{prefix})); !yield(partition) {
					return
				}
			}
		}
		if !hasAvailablePartition {
			partitions(yield)
		}
	}
}

// outageFilter passes the entries of one head scan whose jobs need an unavailable shard.
type outageFilter struct {
	queue       *Queue
	target      *client.Txn      // Nil unless there may be an outage.
	heads       *passedHeadTable // Set with target.
	prefix      []byte
	head        passedHead
	passedCount int
	hasAccepted bool
}

// startOutageFilter also returns the key at which the scan of the partition prefix starts.
func (q *Queue) startOutageFilter(txn Txn, prefix []byte) (filter outageFilter, start []byte) {
	target := getClientTxn(txn)
	if target == nil || q.config.Plain || !target.GetClient().MayHaveOutage() {
		return outageFilter{queue: q}, prefix
	}
	heads := &q.getClusterState(getClient(txn)).passedHeads
	filter = outageFilter{queue: q, target: target, heads: heads, prefix: prefix, head: heads.getHead(prefix)}
	if filter.head.resumeKey == nil {
		return filter, prefix
	}
	return filter, filter.head.resumeKey
}

func (f *outageFilter) acceptsEntry(entry storedEntry) bool {
	if f.target == nil {
		return true
	}
	for key := range f.queue.iterateNeededKeys((*primakv.Txn)(f.target), entry) {
		if f.target.GetClient().IsUnavailable(key) {
			f.passEntry(entry)
			return false
		}
	}
	for key := range f.queue.iterateRecordKeys(entry) {
		if f.target.GetClient().IsLockedInOutage(key) {
			f.passEntry(entry)
			return false
		}
	}
	f.hasAccepted = true
	return true
}

func (f *outageFilter) passEntry(entry storedEntry) {
	if f.passedCount++; !f.hasAccepted { // The operation may leave an accepted entry in the index.
		f.head.resumeKey, f.head.passedCount = keyspace.Successor(entry.key), f.head.passedCount+1
	}
}

// passExpiringJobs removes the accepted jobs that cannot run at now, and whose partition of the Dead index is
// unavailable. Only their records show that they need it. txn may be nil.
func (f *outageFilter) passExpiringJobs(txn *client.Txn, jobs []indexedJob, now time.Time) []indexedJob {
	if txn == nil {
		return jobs
	}
	f.hasAccepted = false
	return slices.DeleteFunc(jobs, func(indexed indexedJob) bool {
		if entry := indexed.entry; (entry.State == Ready || entry.State == Running) && !indexed.job.canRunAt(now) {
			key := f.queue.appendIndexPrefix(nil, Dead, entry.Tenant, f.queue.LocateEntry(Entry{State: Dead, JobID: entry.JobID}))
			if f.target != nil && f.target.GetClient().IsUnavailable(key) {
				f.passEntry(entry)
				return true
			}
			txn.CheckShardsOnFailure(slices.Values([][]byte{key}))
		}
		f.hasAccepted = true
		return false
	})
}

// recordHead lets the next operations skip the passed entries.
func (f *outageFilter) recordHead() {
	if f.head.resumeKey == nil {
		return
	}
	if f.head.rescanAt.IsZero() || f.passedCount >= maxPassedCount {
		f.head.rescanAt = time.Now().Add(minHeadRescanDelay + time.Duration(f.head.passedCount)*headRescanDelayPerEntry)
	}
	if f.head.blockedUntil = (time.Time{}); !f.hasAccepted && f.passedCount < maxPassedCount {
		f.head.blockedUntil = time.Now().Add(blockedPartitionPause)
	}
	f.heads.setHead(f.prefix, f.head)
}

// iterateRecordKeys yields the keys of the jobs and leases that taking entries from their index writes.
func (q *Queue) iterateRecordKeys(entries ...storedEntry) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, entry := range entries {
			hasLease := entry.State == Ready || entry.State == Running
			if !yield(q.appendRecordKey(nil, kindJob, entry.JobID[:])) || hasLease && !yield(q.appendRecordKey(nil, kindLease, entry.JobID[:])) {
				return
			}
		}
	}
}

// iterateNeededKeys yields a key of each further shard that taking entries from their index writes. See also passExpiringJobs.
func (q *Queue) iterateNeededKeys(txn Txn, entries ...storedEntry) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, entry := range entries {
			partition := q.predictPartition(txn, entry.Entry)
			keys := [][]byte{q.appendRecordKey(nil, kindJob, entry.JobID[:]), q.appendCounterKey(nil, entry.State, entry.Tenant, partition)}
			if nextState, hasLease := map[State]State{Ready: Running, Running: Ready}[entry.State]; hasLease {
				next := Entry{State: nextState, JobID: entry.JobID, Tenant: entry.Tenant}
				keys = append(keys, q.appendRecordKey(nil, kindLease, entry.JobID[:]), q.appendIndexPrefix(nil, nextState, next.Tenant, q.selectIndexPartition(next, partition)))
			}
			for _, key := range keys {
				if !yield(key) {
					return
				}
			}
		}
	}
}
