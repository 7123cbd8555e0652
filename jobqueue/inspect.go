package jobqueue

import (
	"context"
	"fmt"
	"iter"

	"github.com/primakv/primakv"
)

// Counts holds a number of jobs per State.
type Counts [Dead + 1]int64

// GetJob returns the job with id, or an error that matches primakv.ErrNotFound.
func (q *Queue) GetJob(ctx context.Context, txn *primakv.Txn, id ID) (Job, error) {
	value, err := txn.Get(ctx, q.encodeRecordKey(kindJob, id[:]))
	if err != nil {
		return Job{}, err
	}
	return decodeJob(id, value)
}

// GetCounts reads the counters of tenant.
func (q *Queue) GetCounts(ctx context.Context, txn *primakv.Txn, tenant string) (Counts, error) {
	var keys [][]byte
	var states []State
	for partition := range q.PartitionCount(tenant) {
		for state := Ready; state <= Dead; state++ {
			keys, states = append(keys, q.encodeCounterKey(state, tenant, partition)), append(states, state)
		}
	}
	values, err := readCounters(ctx, txn, keys)
	var counts Counts
	for index, value := range values {
		counts[states[index]] += value
	}
	return counts, err
}

// ListJobs iterates over the jobs whose ID starts with idPrefix, which may be empty.
func (q *Queue) ListJobs(ctx context.Context, txn *primakv.Txn, idPrefix []byte) iter.Seq2[Job, error] {
	return listRecords(ctx, txn, q.encodeRecordKey(kindJob, idPrefix), len(idPrefix), decodeJob)
}

// ListLeases iterates over the leases whose job ID starts with idPrefix, which may be empty.
func (q *Queue) ListLeases(ctx context.Context, txn *primakv.Txn, idPrefix []byte) iter.Seq2[Lease, error] {
	return listRecords(ctx, txn, q.encodeRecordKey(kindLease, idPrefix), len(idPrefix), decodeLease)
}

// ListIndex iterates in time order over one partition of the index of state. tenant is ignored
// unless state is Ready.
func (q *Queue) ListIndex(ctx context.Context, txn *primakv.Txn, state State, tenant string, partition int) iter.Seq2[Entry, error] {
	if err := q.checkPartition(state, tenant, partition); err != nil {
		return func(yield func(Entry, error) bool) { yield(Entry{}, err) }
	}
	prefix := q.encodeIndexPrefix(state, tenant, partition)
	return scanPrefix(ctx, txn, prefix, func(pair primakv.KeyValue) (Entry, error) {
		return decodeEntry(state, pair, len(prefix))
	})
}

func listRecords[T Job | Lease](ctx context.Context, txn *primakv.Txn, prefix []byte, idPrefixSize int, decode func(ID, []byte) (T, error)) iter.Seq2[T, error] {
	return scanPrefix(ctx, txn, prefix, func(pair primakv.KeyValue) (record T, err error) {
		id := pair.Key[len(prefix)-idPrefixSize:]
		if len(id) != len(ID{}) {
			return record, fmt.Errorf("key %q is malformed: %w", pair.Key, ErrCorrupt)
		}
		return decode(ID(id), pair.Value)
	})
}

// scanPrefix iterates over the decoded pairs under prefix, and stops after the first error.
func scanPrefix[T Job | Lease | Entry](ctx context.Context, txn *primakv.Txn, prefix []byte, decode func(primakv.KeyValue) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for pair, err := range txn.Scan(ctx, prefix, primakv.PrefixEnd(prefix), primakv.ScanOptions{}) {
			var item T
			if err == nil {
				item, err = decode(pair)
			}
			if !yield(item, err) || err != nil {
				return
			}
		}
	}
}
