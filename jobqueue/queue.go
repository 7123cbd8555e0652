// Package jobqueue is a multi-tenant job queue on the public PrimaKV client.
//
//	Enqueue -> Ready -> Claim -> Running -> Complete -> Finished -> DeleteOldest
//	             ^                  |
//	             +- Retry, RequeueStalled
//
// A job past its deadline or attempt limit expires: the operation that would run or requeue it
// makes it Dead instead. Each state has an index in time order, and a counter per tenant.
//
// Every operation takes a transaction, so it commits together with the application's own writes.
// It writes each key that it reads, so its commit needs no validation round. After an error other
// than ErrEmpty or ErrLeaseLost, do not commit the transaction.
//
// Operations take the current time as a parameter. Clock skew changes when a job runs, but never
// lets two workers complete it.
package jobqueue

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/primakv/primakv"
)

// SharedPartitionCount is the number of partitions of the Running, Finished and Dead indexes, which
// all tenants share.
const SharedPartitionCount = 1024

var (
	// ErrEmpty means that no job was both due and free. Nothing was written.
	ErrEmpty = errors.New("no job is due")
	// ErrLeaseLost means that the lease was revoked or already ended. Nothing was written.
	ErrLeaseLost = errors.New("lease is no longer held")
	// ErrCorrupt means that the stored keys are malformed or contradict each other.
	ErrCorrupt = errors.New("job queue data is corrupt")
)

// Config describes a queue. All of its users must agree on Prefix and Partitions.
type Config struct {
	// Prefix starts every key. It must not contain a brace, which would form a hash tag.
	Prefix string
	// LeaseDuration is how long a claim or heartbeat protects a job from RequeueStalled.
	LeaseDuration time.Duration
	// Partitions splits the Ready index and the counters of each listed tenant over several shards.
	// Jobs are ordered within a partition only. Change a count only while the tenant has no jobs.
	Partitions map[string]int
	// Plain replaces SkipLocked scans and Add with plain scans, reads and puts, so that the workers
	// of one tenant conflict. It exists to measure that contention; see journal/jobqueue.md.
	Plain bool
}

// Queue holds no state but its configuration, and is safe for concurrent use.
type Queue struct{ config Config }

// New validates config and returns its queue.
func New(config Config) (*Queue, error) {
	if strings.ContainsAny(config.Prefix, "{}") {
		return nil, fmt.Errorf("prefix %q contains a brace", config.Prefix)
	}
	if config.LeaseDuration <= 0 {
		return nil, fmt.Errorf("lease duration is %v, expected a positive duration", config.LeaseDuration)
	}
	return &Queue{config}, nil
}

// PartitionCount returns the number of partitions of the Ready index of tenant.
func (q *Queue) PartitionCount(tenant string) int { return max(1, q.config.Partitions[tenant]) }

// LocateEntry returns the partition of its index that holds entry.
func (q *Queue) LocateEntry(entry Entry) int {
	return entry.JobID.selectPartition(q.countIndexPartitions(entry.State, entry.Tenant))
}

func (q *Queue) countIndexPartitions(state State, tenant string) int {
	if state == Ready {
		return q.PartitionCount(tenant)
	}
	return SharedPartitionCount
}

// checkPartition refuses an index partition that cannot hold a job, and so would always seem empty.
func (q *Queue) checkPartition(state State, tenant string, partition int) error {
	if state < Ready || state > Dead {
		return fmt.Errorf("%v has no index", state)
	}
	if count := q.countIndexPartitions(state, tenant); partition < 0 || partition >= count {
		return fmt.Errorf("partition of the %v index is %d, expected 0 to %d", state, partition, count-1)
	}
	if state == Ready {
		return checkTenant(tenant)
	}
	return nil
}

func checkTenant(tenant string) error {
	if tenant == "" || strings.ContainsAny(tenant, "{}") {
		return fmt.Errorf("tenant is %q, expected a non-empty name without braces", tenant)
	}
	return nil
}

// scanHead returns the first entry of an index partition whose time is at most latest.
func (q *Queue) scanHead(ctx context.Context, txn *primakv.Txn, state State, tenant string, partition int, latest time.Time) (Entry, error) {
	if err := q.checkPartition(state, tenant, partition); err != nil {
		return Entry{}, err
	}
	start := q.encodeIndexPrefix(state, tenant, partition)
	end := binary.BigEndian.AppendUint64(start, encodeTime(latest)+1)
	for pair, err := range txn.Scan(ctx, start, end, primakv.ScanOptions{Limit: 1, SkipLocked: !q.config.Plain}) {
		if err != nil {
			return Entry{}, err
		}
		return decodeEntry(state, pair, len(start))
	}
	return Entry{}, ErrEmpty
}

// moveEntry replaces the index entry of a job and adjusts its tenant's counters. from is zero for a
// new job, and to is zero for a deleted one.
func (q *Queue) moveEntry(ctx context.Context, txn *primakv.Txn, from, to Entry) error {
	var err error
	var counters [][]byte
	var deltas []int64
	if from.State != 0 {
		err = txn.Delete(q.encodeEntryKey(from))
		counters, deltas = append(counters, q.locateCounter(from)), append(deltas, -1)
	}
	if to.State != 0 && err == nil {
		err = txn.Put(q.encodeEntryKey(to), []byte(to.Tenant))
		counters, deltas = append(counters, q.locateCounter(to)), append(deltas, 1)
	}
	if err != nil {
		return err
	}
	return q.addToCounters(ctx, txn, counters, deltas)
}

func (q *Queue) locateCounter(entry Entry) []byte {
	return q.encodeCounterKey(entry.State, entry.Tenant, entry.JobID.selectPartition(q.PartitionCount(entry.Tenant)))
}

func (q *Queue) addToCounters(ctx context.Context, txn *primakv.Txn, keys [][]byte, deltas []int64) error {
	if !q.config.Plain {
		for index, key := range keys {
			if err := txn.Add(key, deltas[index]); err != nil {
				return err
			}
		}
		return nil
	}
	counts, err := readCounters(ctx, txn, keys)
	for index := 0; index < len(counts) && err == nil; index++ {
		err = txn.Put(keys[index], binary.LittleEndian.AppendUint64(nil, uint64(counts[index]+deltas[index])))
	}
	return err
}

func readCounters(ctx context.Context, txn *primakv.Txn, keys [][]byte) ([]int64, error) {
	values, err := txn.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	counts := make([]int64, len(keys))
	for index, value := range values {
		if len(value) == 8 {
			counts[index] = int64(binary.LittleEndian.Uint64(value))
		} else if value != nil {
			return nil, fmt.Errorf("counter %q has %d bytes, expected 8: %w", keys[index], len(value), ErrCorrupt)
		}
	}
	return counts, nil
}
