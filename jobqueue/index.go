package jobqueue

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/primakv/primakv"
)

// indexedJob is an index entry with the records that it refers to.
type indexedJob struct {
	entry storedEntry
	job   Job   // Zero if entry is Finished or Dead and needed no check.
	lease Lease // Set if entry is Running.
}

// takeHead returns the first 1 to limit jobs of an index partition whose time is at most latest, or
// ErrEmpty. It repairs the invalid entries that precede them, so that those block no job, and passes those that an outage blocks.
func (q *Queue) takeHead(ctx context.Context, txn Txn, state State, tenant string, partition int, latest time.Time, limit int) ([]indexedJob, error) {
	prefix := q.appendIndexPrefix(nil, state, tenant, partition)
	end := binary.BigEndian.AppendUint64(prefix, encodeTime(latest)+1)
	filter, start := q.startOutageFilter(txn, prefix)
	defer filter.recordHead()
	for filter.passedCount < maxPassedCount {
		var entries []storedEntry
		var lastKey []byte
		for pair, err := range txn.Scan(ctx, start, end, primakv.ScanOptions{Limit: limit + filter.passedCount, SkipLocked: !q.config.Plain}) {
			if err != nil {
				return nil, err
			}
			if entry, ok := decodeEntry(state, pair, len(prefix)); ok {
				entry.Tenant = cmp.Or(tenant, entry.Tenant) // In the Ready index, the key decides.
				if filter.acceptsEntry(entry) {
					entries = append(entries, entry)
				}
			}
			if lastKey = pair.Key; len(entries) == limit {
				break
			}
		}
		if lastKey == nil {
			break
		}
		if target := getClientTxn(txn); target != nil {
			target.CheckShardsOnFailure(q.iterateNeededKeys(txn, entries...))
			if !q.config.Plain {
				target.FailIfLockedInOutage(q.iterateRecordKeys(entries...))
			}
		}
		jobs, err := q.readBatch(ctx, txn, tenant, entries, latest)
		if err != nil {
			return nil, err
		}
		if len(jobs) > 0 {
			lastKey = jobs[len(jobs)-1].entry.key // The batch may end before the last entry.
		}
		if jobs = filter.passExpiringJobs(getClientTxn(txn), jobs, latest); len(jobs) > 0 {
			return jobs, nil
		}
		start = append(lastKey, 0) //nolint:gocritic // The successor of lastKey.
	}
	return nil, ErrEmpty
}

// listRecordKeys appends the keys that decide whether entry is valid. The record of a Finished or
// Dead job never changes, so deleting it needs no read.
func (q *Queue) listRecordKeys(keys [][]byte, entry storedEntry) [][]byte {
	switch {
	case entry.State == Running:
		return append(keys, q.appendRecordKey(nil, kindJob, entry.JobID[:]), q.appendRecordKey(nil, kindLease, entry.JobID[:]))
	case entry.State == Ready || entry.isVersion1:
		return append(keys, q.appendRecordKey(nil, kindJob, entry.JobID[:]))
	}
	return keys
}

// readIndexedJobs returns the jobs of the valid entries, in one round trip, and repairs the others.
func (q *Queue) readIndexedJobs(ctx context.Context, txn Txn, entries []storedEntry, now time.Time) ([]indexedJob, error) {
	var keys [][]byte
	offsets := make([]int, len(entries)+1)
	for index, entry := range entries {
		keys = q.listRecordKeys(keys, entry)
		offsets[index+1] = len(keys)
	}
	values, err := txn.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	jobs := make([]indexedJob, 0, len(entries))
	for index, entry := range entries {
		indexed, defect := checkEntry(entry, values[offsets[index]:offsets[index+1]])
		if defect == noDefect {
			jobs = append(jobs, indexed)
		} else if err := q.repairEntry(ctx, txn, indexed, defect, now); err != nil {
			return nil, err
		}
	}
	return jobs, nil
}

// entryDefect is the reason why an index entry is invalid.
type entryDefect int

const (
	noDefect         entryDefect = iota
	staleEntry                   // The job is absent, or its records imply another entry.
	unreadableRecord             // The job record is malformed or of an unknown version.
)

// checkEntry compares entry with the values of the keys of listRecordKeys.
func checkEntry(entry storedEntry, values [][]byte) (indexedJob, entryDefect) {
	if len(values) == 0 {
		return indexedJob{entry: entry}, noDefect
	}
	job, err := decodeJob(entry.JobID, values[0])
	indexed, implied := indexedJob{entry: entry, job: job}, job.Entry()
	if entry.State == Running {
		lease, err := decodeLease(entry.JobID, values[1])
		if err == nil && !lease.Expiry.Equal(entry.Time) {
			return indexed, staleEntry
		}
		// No worker can end a job whose lease is absent or unreadable, so that job has stalled too.
		indexed.lease, implied.Time = Lease{entry.JobID, job.Tenant, job.Attempt, entry.Time, lease.Token}, entry.Time
	}
	switch {
	case values[0] == nil:
		return indexed, staleEntry
	case err != nil:
		return indexed, unreadableRecord
	case implied.State != entry.State || !implied.Time.Equal(entry.Time) || entry.State == Ready && implied.Tenant != entry.Tenant:
		return indexed, staleEntry
	}
	indexed.entry.Tenant = job.Tenant
	return indexed, noDefect
}

// repairEntry removes an invalid entry, with its lease if it has one. An unreadable record stays as
// it is and enters the Dead index, where an operator can find it.
func (q *Queue) repairEntry(ctx context.Context, txn Txn, indexed indexedJob, defect entryDefect, now time.Time) error {
	buffers := acquireBuffers()
	defer buffers.release()
	from, to := indexed.entry, Entry{}
	if defect == unreadableRecord {
		to = Entry{Dead, now, from.JobID, from.Tenant}
	}
	if err := q.moveEntry(ctx, txn, from, to, 0); err != nil || indexed.lease == (Lease{}) {
		return err
	}
	return checkWrites(ctx, txn, txn.Delete(q.appendRecordKey(buffers.key, kindLease, from.JobID[:])))
}

func (q *Queue) locateLease(lease Lease) storedEntry {
	return storedEntry{Entry: lease.Entry(), key: q.appendEntryKey(nil, lease.Entry())}
}

// moveEntry replaces the index entry of a job and adjusts its tenant's counters. from is zero for a
// new job, and to is zero for a deleted one. payloadSize matters only if to is Ready.
func (q *Queue) moveEntry(ctx context.Context, txn Txn, from storedEntry, to Entry, payloadSize int) error {
	partition, err := q.preparePartition(ctx, txn, cmp.Or(to, from.Entry), from.State == 0)
	buffers := acquireBuffers()
	defer buffers.release()
	changes := make([]counterChange, 0, 2)
	if from.State != 0 && err == nil {
		err, changes = txn.Delete(from.key), append(changes, counterChange{from.Entry, -1})
	}
	if to.State != 0 && err == nil {
		err, changes = txn.Put(q.appendEntryKeyInPartition(buffers.key, to, q.selectIndexPartition(to, partition)), appendEntryValue(buffers.value, to, payloadSize)), append(changes, counterChange{to, 1})
	}
	if err == nil {
		err = q.addToCounters(ctx, txn, partition, changes, buffers.key)
	}
	return checkWrites(ctx, txn, err)
}

// selectIndexPartition is LocateEntry for a job whose partition of the Ready index is readyPartition.
func (q *Queue) selectIndexPartition(entry Entry, readyPartition int) int {
	if entry.State == Ready {
		return readyPartition
	}
	return q.LocateEntry(entry)
}

// counterChange adds delta to the counter that includes entry.
type counterChange struct {
	entry Entry
	delta int64
}

func (q *Queue) addToCounters(ctx context.Context, txn Txn, partition int, changes []counterChange, keyBuffer []byte) error {
	var keys [][]byte
	for _, change := range changes {
		if q.config.Plain {
			keys = append(keys, q.appendCounterKey(nil, change.entry.State, change.entry.Tenant, partition))
		} else if err := txn.Add(q.appendCounterKey(keyBuffer, change.entry.State, change.entry.Tenant, partition), change.delta); err != nil {
			return err
		}
	}
	if !q.config.Plain {
		return nil
	}
	counts, err := readCounters(ctx, txn, keys)
	for index := 0; index < len(counts) && err == nil; index++ {
		err = txn.Put(keys[index], binary.LittleEndian.AppendUint64(nil, uint64(counts[index]+changes[index].delta)))
	}
	return err
}

func readCounters(ctx context.Context, txn Txn, keys [][]byte) ([]int64, error) {
	values, err := txn.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	counts := make([]int64, len(keys))
	for index, value := range values {
		if counts[index], err = decodeCounter(keys[index], value); err != nil {
			return nil, err
		}
	}
	return counts, nil
}
