package jobqueue

import (
	"cmp"
	"context"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
)

// MaxBatchSize is the highest limit of ClaimBatch and DeleteOldestBatch.
const MaxBatchSize = 1000

// A batch ends with the job that exceeds one of these, so that its claims stay within primakv.MaxTxnSize.
const (
	maxBatchPayloadSize  = 4 << 20
	maxBatchOverheadSize = 4 << 20
)

// A claim or a listing ends before the job that would exceed maxResponseSize. The queue service's response then stays within the
// 4 MiB that a gRPC client accepts by default.
const (
	maxResponseSize = 4<<20 - 2*primakv.MaxKeySize // The remainder is for a cursor.
	// responseOverhead bounds the fields of a job other than its payload and tenant.
	responseOverhead = 256
)

func (j Job) getResponseSize() int { return len(j.Payload) + len(j.Tenant) + responseOverhead }

func checkBatchSize(limit int) error {
	if limit < 1 || limit > MaxBatchSize {
		return newArgumentError("batch limit is %d, expected 1 to %d", limit, MaxBatchSize)
	}
	return nil
}

// getClaimOverhead bounds the bytes that the claim of job writes beside its payload. It has 6 keys: the
// record, the lease, two entries and two counters. Each holds the tenant in its key or its value.
func (q *Queue) getClaimOverhead(job Job) int {
	return 6 * q.keys.MaxPairSize(job.Tenant)
}

// readBatch returns the jobs of the first valid entries that fit one batch. Each read takes as many records as fit.
func (q *Queue) readBatch(ctx context.Context, txn Txn, tenant string, entries []layout.StoredEntry, now time.Time) ([]indexedJob, error) {
	if len(entries) <= 1 {
		return q.readIndexedJobs(ctx, txn, entries, now)
	}
	var batch []indexedJob
	payloadSize, overheadSize := 0, 0
	for len(entries) > 0 {
		count := q.countFittingEntries(tenant, entries, maxBatchPayloadSize-payloadSize)
		jobs, err := q.readIndexedJobs(ctx, txn, entries[:count], now)
		if err != nil {
			return nil, err
		}
		entries = entries[count:]
		q.recordPayloadSizes(tenant, jobs)
		for _, indexed := range jobs {
			payloadSize, overheadSize = payloadSize+len(indexed.job.Payload), overheadSize+q.getClaimOverhead(indexed.job)
			// CompleteIf and RetryIf count each record twice: as the new and as the expected value. One job always fits.
			if 2*(payloadSize+overheadSize) > primakv.MaxTxnSize {
				return batch, nil
			}
			batch = append(batch, indexed)
			if payloadSize > maxBatchPayloadSize || overheadSize > maxBatchOverheadSize {
				return batch, nil
			}
		}
	}
	return batch, nil
}

// readExistingBatch is readBatch for entries of one state that are from another snapshot.
func (q *Queue) readExistingBatch(ctx context.Context, txn Txn, entries []layout.StoredEntry, now time.Time) ([]indexedJob, error) {
	keys := make([][]byte, len(entries))
	for index, entry := range entries {
		keys[index] = entry.Key
	}
	existing, err := q.readEntries(ctx, txn, entries[0].State, keys)
	if err != nil {
		return nil, err
	}
	return q.readBatch(ctx, txn, formatAllTenants(entries[0].State), existing, now)
}

// formatAllTenants returns a name that no tenant has, under which readBatch records the sizes for the whole index of state.
func formatAllTenants(state State) string { return "{" + state.String() }

// readEntries returns the entries of the index of state that exist at keys.
func (q *Queue) readEntries(ctx context.Context, txn Txn, state State, keys [][]byte) (entries []layout.StoredEntry, err error) {
	values, err := txn.BatchGet(ctx, keys)
	for index, value := range values {
		if entry, ok := q.keys.DecodeEntry(state, keys[index], value); ok && value != nil {
			entries = append(entries, entry)
		}
	}
	return entries, err
}

// countFittingEntries counts entries through the first whose payload exceeds the rest of freeSize. An entry
// without a size has a small payload, unless an earlier version wrote it, so it counts with the last mean of such entries.
func (q *Queue) countFittingEntries(tenant string, entries []layout.StoredEntry, freeSize int) int {
	meanSize := primakv.MaxValueSize
	if stored, exists := q.meanPayloadSizes.Load(tenant); exists {
		meanSize = stored.(int)
	}
	for index, entry := range entries {
		if freeSize -= cmp.Or(entry.PayloadSize, meanSize); freeSize < 0 {
			return index + 1
		}
	}
	return len(entries)
}

func (q *Queue) recordPayloadSizes(tenant string, jobs []indexedJob) {
	size, count := 0, 0
	for _, indexed := range jobs {
		if indexed.entry.PayloadSize == 0 {
			size, count = size+len(indexed.job.Payload), count+1
		}
	}
	if count > 0 {
		q.meanPayloadSizes.Store(tenant, size/count)
	}
}
