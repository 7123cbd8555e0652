// Package jobqueue is a multi-tenant job queue on the public PrimaKV client.
//
//	Enqueue -> Ready -> Claim -> Running -> Complete -> Finished -> DeleteOldest
//	             ^                  |
//	             +- Retry, RequeueStalled
//
// A job past its deadline or attempt limit expires: the operation that would run or requeue it
// makes it Dead instead. Each state has an index in time order, and a counter per tenant.
//
// A worker blocks in [Queue.WaitAndClaim]. Every other operation takes a transaction, so it commits
// together with the application's own writes.
// It writes each job key that it reads, so its commit needs no validation round. An operation that
// fails has changed no job, or has rolled the transaction back. Concurrent operations on one transaction
// run one at a time, and its commit waits for the one in progress.
//
// Operations take the current time as a parameter. Clock skew changes when a job runs, but never
// lets two workers complete it.
package jobqueue

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
)

// SharedPartitionCount is the number of partitions of the Running, Finished and Dead indexes, which
// all tenants share.
const SharedPartitionCount = layout.SharedPartitionCount // 1,024.

// MaxPartitionCount is the highest count in Config.Partitions.
const MaxPartitionCount = layout.MaxPartitionCount // 10,000.

var (
	// ErrEmpty means that no job was both due and free. No job was changed.
	ErrEmpty = errors.New("no job is due")
	// ErrLeaseLost means that the lease was revoked or already ended. Nothing was written.
	ErrLeaseLost = errors.New("lease is no longer held")
	// ErrCorrupt means that a stored value is malformed, or of an unknown format version.
	ErrCorrupt = layout.ErrCorrupt
)

// Config describes a queue.
type Config struct {
	// Prefix starts every key and so names the queue. New refuses a brace, which would form a hash tag.
	Prefix string
	// LeaseDuration is how long a claim or heartbeat protects a job from RequeueStalled.
	LeaseDuration time.Duration
	// Partitions splits the Ready index and the counters of each listed tenant over several shards.
	// Jobs are ordered within a partition only. A count may change at any time, and may differ between
	// the users of a queue: a claim also serves the partitions that only a higher count has.
	Partitions map[string]int
}

// Queue is safe for concurrent use. A program should create it once, since it caches the partition
// counts of the queue's other users.
type Queue struct {
	config Config
	keys   layout.Keys

	clusters          sync.Map // From a coordinator.ClusterTag to a *clusterState.
	generations       sync.Map // From a generationID to a *generationState.
	meanPayloadSizes  sync.Map // From a tenant to an int: that of the entries without a size in its last batch.
	claimAttemptCount atomic.Int64
}

// New validates config and returns its queue.
func New(config Config) (*Queue, error) {
	if strings.ContainsAny(config.Prefix, "{}") {
		return nil, fmt.Errorf("prefix %q contains a brace", config.Prefix)
	}
	if config.LeaseDuration <= 0 {
		return nil, fmt.Errorf("lease duration is %v, expected a positive duration", config.LeaseDuration)
	}
	for tenant, count := range config.Partitions {
		if count > MaxPartitionCount {
			return nil, fmt.Errorf("tenant %q has %d partitions, the limit is %d", tenant, count, MaxPartitionCount)
		}
	}
	config.Partitions = maps.Clone(config.Partitions)
	return &Queue{config: config, keys: layout.Keys(config.Prefix)}, nil
}

// PartitionCount returns the number of partitions of the Ready index of tenant.
func (q *Queue) PartitionCount(tenant string) int { return max(1, q.config.Partitions[tenant]) }

// LocateEntry returns the partition of its index that holds entry. For a Ready one, it assumes the partition count of q,
// or a multiple of it, in the program that wrote entry.
func (q *Queue) LocateEntry(entry Entry) int {
	return layout.SelectPartition(entry.JobID, q.countIndexPartitions(entry.State, entry.Tenant))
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
		return q.checkTenant(tenant)
	}
	return nil
}

func (q *Queue) checkTenant(tenant string) error {
	if limit := q.keys.MaxTenantSize(); len(tenant) > limit {
		return fmt.Errorf("tenant is %w: %d bytes, the limit with this prefix is %d", primakv.ErrTooLarge, len(tenant), limit)
	}
	if tenant == "" || strings.ContainsAny(tenant, "{}") {
		return fmt.Errorf("tenant is %q, expected a non-empty name without braces", tenant)
	}
	return nil
}
