package jobqueue

import (
	"context"
	"iter"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
)

// Counts holds a number of jobs per State.
type Counts [Dead + 1]int64

// GetJob returns the job with id, or an error that matches primakv.ErrNotFound.
func (q *Queue) GetJob(ctx context.Context, txn *primakv.Txn, id ID) (Job, error) {
	value, err := txn.Get(ctx, q.appendRecordKey(nil, kindJob, id[:]))
	if err != nil {
		return Job{}, err
	}
	return decodeJob(id, value)
}

// GetCounts returns the number of jobs of tenant in each state. The first call for a tenant with ready jobs
// also recounts those, in transactions of its own, and waits for that except in an outage. See docs/jobqueue.md.
func (q *Queue) GetCounts(ctx context.Context, txn *primakv.Txn, tenant string) (Counts, error) {
	counts, err := q.GetStoredCounts(ctx, txn, tenant)
	if err != nil || counts[Ready] <= 0 {
		return counts, err
	}
	excess, err := q.findReadyExcess(ctx, txn, tenant)
	if err != nil || excess == 0 {
		return counts, err
	}
	counts, err = q.GetStoredCounts(ctx, txn, tenant) // The discovery may have found further partitions meanwhile.
	counts[Ready] -= excess
	return counts, err
}

// GetStoredCounts is GetCounts without the recount, for a program that checks the counters against the indexes.
func (q *Queue) GetStoredCounts(ctx context.Context, txn *primakv.Txn, tenant string) (Counts, error) {
	if err := q.checkTenant(tenant); err != nil {
		return Counts{}, err
	}
	defer (*client.Txn)(txn).LockOperation()()
	q.discoverPartitions(ctx, txn)
	q.repeatDiscovery(ctx, getClient(txn))
	if err := q.discoverTenantPartitions(ctx, txn, tenant); err != nil {
		return Counts{}, err
	}
	partitionCount, err := q.countUsedPartitions(ctx, txn, tenant)
	if err != nil {
		return Counts{}, err
	}
	var keys [][]byte
	var states []State
	for partition := range partitionCount {
		for state := Ready; state <= Dead; state++ {
			keys, states = append(keys, q.appendCounterKey(nil, state, tenant, partition)), append(states, state)
		}
	}
	values, err := readCounters(ctx, txn, keys)
	var counts Counts
	for index, value := range values {
		counts[states[index]] += value
	}
	return counts, err
}

// countUsedPartitions returns the number of partitions of tenant that can hold a job or a counter.
func (q *Queue) countUsedPartitions(ctx context.Context, txn Txn, tenant string) (int, error) {
	_, err := q.readPartitionCount(ctx, txn, tenant)
	return max(q.PartitionCount(tenant), q.partitions.getCount(tenant)), err
}

// ListJobs iterates over the jobs whose ID starts with idPrefix, which may be empty. It yields
// ErrCorrupt for an unreadable record, and then continues. Any other error ends the sequence.
func (q *Queue) ListJobs(ctx context.Context, txn *primakv.Txn, idPrefix []byte) iter.Seq2[Job, error] {
	return listRecords(ctx, txn, q.appendRecordKey(nil, kindJob, idPrefix), len(idPrefix), decodeJob)
}

// ListLeases is like ListJobs for the leases.
func (q *Queue) ListLeases(ctx context.Context, txn *primakv.Txn, idPrefix []byte) iter.Seq2[Lease, error] {
	return listRecords(ctx, txn, q.appendRecordKey(nil, kindLease, idPrefix), len(idPrefix), decodeLease)
}

// ListIndex iterates in time order over one partition of the index of state. tenant is ignored
// unless state is Ready.
func (q *Queue) ListIndex(ctx context.Context, txn *primakv.Txn, state State, tenant string, partition int) iter.Seq2[Entry, error] {
	if err := q.checkPartition(state, tenant, partition); err != nil {
		return func(yield func(Entry, error) bool) { yield(Entry{}, err) }
	}
	prefix := q.appendIndexPrefix(nil, state, tenant, partition)
	return func(yield func(Entry, error) bool) {
		for pair, err := range scanPrefix(ctx, txn, prefix) {
			if err != nil {
				yield(Entry{}, err)
			} else if entry, ok := decodeEntry(state, pair, len(prefix)); ok && !yield(entry.Entry, nil) {
				return
			}
		}
	}
}

// listRecords skips the keys of a queue whose prefix overlaps. Those have another length than a
// record's key, or else are counters, which are shorter than any record.
func listRecords[T Job | Lease](ctx context.Context, txn *primakv.Txn, prefix []byte, idPrefixSize int, decode func(ID, []byte) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for pair, err := range scanPrefix(ctx, txn, prefix) {
			if err != nil {
				var zero T
				yield(zero, err)
				return
			}
			id := pair.Key[len(prefix)-idPrefixSize:]
			if len(id) == len(ID{}) && len(pair.Value) != integerSize && !yield(decode(ID(id), pair.Value)) {
				return
			}
		}
	}
}

func scanPrefix(ctx context.Context, txn Txn, prefix []byte) iter.Seq2[primakv.KeyValue, error] {
	return txn.Scan(ctx, prefix, primakv.PrefixEnd(prefix), primakv.ScanOptions{})
}
