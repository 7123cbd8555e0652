package jobqueue

import (
	"context"
	"fmt"
	"time"

	"github.com/primakv/primakv"
)

// MaxBatchSize is the highest limit of ClaimBatch and DeleteOldestBatch.
const MaxBatchSize = 1000

// A batch ends with the job that exceeds one of these, so that its claims stay within primakv.MaxTxnSize.
const (
	maxBatchPayloadSize  = 4 << 20
	maxBatchOverheadSize = 4 << 20
)

func checkBatchSize(limit int) error {
	if limit < 1 || limit > MaxBatchSize {
		return fmt.Errorf("batch limit is %d, expected 1 to %d", limit, MaxBatchSize)
	}
	return nil
}

// getClaimOverhead bounds the bytes that the claim of job writes beside its payload. It has 6 keys: the
// record, the lease, two entries and two counters. Each holds the tenant in its key or its value.
func (q *Queue) getClaimOverhead(job Job) int {
	return 6 * (len(q.config.Prefix) + len(job.Tenant) + jobHeaderSize + maxEntrySuffixSize)
}

// readBatch returns the jobs of the first valid entries that fit one batch. The size of a record is
// unknown before its read, so each read takes as many records as fit at the mean size of the last.
func (q *Queue) readBatch(ctx context.Context, txn Txn, tenant string, entries []storedEntry, now time.Time) ([]indexedJob, error) {
	if len(entries) <= 1 {
		return q.readIndexedJobs(ctx, txn, entries, now)
	}
	var batch []indexedJob
	payloadSize, overheadSize := 0, 0
	for len(entries) > 0 {
		meanSize := primakv.MaxValueSize
		if stored, exists := q.meanPayloadSizes.Load(tenant); exists {
			meanSize = stored.(int)
		}
		count := min(len(entries), 1+(maxBatchPayloadSize-payloadSize)/meanSize)
		jobs, err := q.readIndexedJobs(ctx, txn, entries[:count], now)
		if err != nil {
			return nil, err
		}
		entries = entries[count:]
		q.recordPayloadSizes(tenant, jobs)
		for _, indexed := range jobs {
			batch = append(batch, indexed)
			payloadSize, overheadSize = payloadSize+len(indexed.job.Payload), overheadSize+q.getClaimOverhead(indexed.job)
			if payloadSize > maxBatchPayloadSize || overheadSize > maxBatchOverheadSize {
				return batch, nil
			}
		}
	}
	return batch, nil
}

func (q *Queue) recordPayloadSizes(tenant string, jobs []indexedJob) {
	size := 0
	for _, indexed := range jobs {
		size += len(indexed.job.Payload)
	}
	if len(jobs) > 0 {
		q.meanPayloadSizes.Store(tenant, max(1, size/len(jobs)))
	}
}
