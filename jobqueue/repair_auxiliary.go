package jobqueue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/queue/layout"
)

// Timers and headers follow from the jobs and the limits. One pass repairs them, unlike the audit,
// which repeats until it finds no defect: a worker of cluster version 5 maintains no timer, so
// beside it no snapshot would be without one.

// repairAuxiliaryKeys rebuilds the timers and headers. It does nothing before cluster version 6.
func (q *Queue) repairAuxiliaryKeys(ctx context.Context, client *primakv.Client) error {
	err := requireVersion6(ctx, client, "a timer")
	if errors.Is(err, primakv.ErrUpgradeNotFinalized) {
		return nil
	} else if err != nil {
		return err
	}
	return runLongView(ctx, client, func(snapshot *primakv.Txn) error {
		if err := q.repairTimers(ctx, client, snapshot); err != nil {
			return err
		}
		return q.repairHeaders(ctx, client, snapshot)
	})
}

// repairTimers uses snapshot isolation. Each operation that moves a job or deletes a claim record
// writes its timer, and so conflicts with the repair of that timer.
func (q *Queue) repairTimers(ctx context.Context, client *primakv.Client, snapshot *primakv.Txn) error {
	// A step returns how many of its first keys it has repaired.
	type repairStep func(context.Context, Txn, [][]byte) (int, error)
	repairRange := func(prefix []byte, step repairStep) error {
		return visitKeyBatches(ctx, snapshot, prefix, func(keys [][]byte) (err error) {
			for count := 0; len(keys) > 0 && err == nil; keys = keys[count:] {
				err = client.Update(ctx, func(txn *primakv.Txn) (err error) {
					count, err = step(ctx, txn, keys)
					return err
				}, snapshotIsolation)
			}
			return err
		})
	}
	if err := repairRange(q.keys.TimerPrefix(), q.deleteStaleTimers); err != nil {
		return err
	}
	if err := repairRange(q.keys.IndexPrefix(Ready), q.putJobTimers); err != nil {
		return err
	}
	return repairRange(q.keys.ClaimRecordPrefix(), q.putClaimRecordTimers)
}

// visitKeyBatches calls visit for the keys with prefix, up to maintenanceBatchSize at a time.
func visitKeyBatches(ctx context.Context, txn Txn, prefix []byte, visit func([][]byte) error) error {
	var keys [][]byte
	for pair, err := range scanPrefix(ctx, txn, prefix) {
		if err != nil {
			return err
		}
		keys = append(keys, pair.Key)
		if len(keys) == maintenanceBatchSize {
			if err := visit(keys); err != nil {
				return err
			}
			keys = nil
		}
	}
	return visit(keys)
}

// deleteStaleTimers deletes those of timerKeys whose Ready entry is absent.
func (q *Queue) deleteStaleTimers(ctx context.Context, txn Txn, timerKeys [][]byte) (int, error) {
	values, err := txn.BatchGet(ctx, timerKeys)
	if err != nil {
		return 0, err
	}
	var jobTimerKeys, entryKeys [][]byte
	for index, value := range values {
		if _, isTimer := q.keys.DecodeTimer(timerKeys[index], value); isTimer && len(value) > 0 {
			jobTimerKeys, entryKeys = append(jobTimerKeys, timerKeys[index]), append(entryKeys, value)
		}
	}
	entryValues, err := txn.BatchGet(ctx, entryKeys)
	for index, value := range entryValues {
		if value == nil {
			err = cmp.Or(err, txn.Delete(jobTimerKeys[index]))
		}
	}
	return len(timerKeys), err
}

// putJobTimers repairs the timers of the first of entryKeys whose jobs fit one batch. Unlike
// readBatch, it leaves an invalid entry as it is.
func (q *Queue) putJobTimers(ctx context.Context, txn Txn, entryKeys [][]byte) (int, error) {
	entries, err := q.readEntries(ctx, txn, Ready, entryKeys)
	if err != nil || len(entries) == 0 {
		return len(entryKeys), err
	}
	entries = entries[:q.countFittingEntries(formatAllTenants(Ready), entries, maxBatchPayloadSize)]
	var recordKeys [][]byte
	for _, entry := range entries {
		recordKeys = q.listRecordKeys(recordKeys, entry)
	}
	records, err := txn.BatchGet(ctx, recordKeys)
	if err != nil {
		return 0, err
	}
	jobs, timers := make([]indexedJob, len(entries)), map[string][]byte{}
	for index, entry := range entries {
		indexed, defect := checkEntry(entry, records[index:index+1])
		jobs[index] = indexed
		if defect == noDefect && !indexed.job.Deadline.IsZero() {
			timers[string(q.keys.Timer(indexed.job.Deadline, entry.JobID))] = entry.Key
		}
	}
	q.recordPayloadSizes(formatAllTenants(Ready), jobs)
	isLast := func(key []byte) bool { return bytes.Equal(key, entries[len(entries)-1].Key) }
	return 1 + slices.IndexFunc(entryKeys, isLast), writeDifferences(ctx, txn, timers)
}

func (q *Queue) putClaimRecordTimers(ctx context.Context, txn Txn, recordKeys [][]byte) (int, error) {
	values, err := txn.BatchGet(ctx, recordKeys)
	if err != nil {
		return 0, err
	}
	timers := map[string][]byte{}
	for index, value := range values {
		id, isRecordKey := q.keys.DecodeClaimRecordKey(recordKeys[index])
		if record, err := layout.DecodeClaimRecord(value); err == nil && isRecordKey {
			timers[string(q.keys.Timer(record.Expiry, id))] = []byte{}
		}
	}
	return len(recordKeys), writeDifferences(ctx, txn, timers)
}

// repairHeaders makes the headers and pause markers of each tenant agree with its limits.
func (q *Queue) repairHeaders(ctx context.Context, client *primakv.Client, snapshot *primakv.Txn) error {
	usedCounts := map[string]int{} // By tenant. Each covers the partitions that have such a key.
	limitsPrefix := q.keys.Limits("")
	for pair, err := range scanPrefix(ctx, snapshot, limitsPrefix) {
		if err != nil {
			return err
		}
		usedCounts[string(pair.Key[len(limitsPrefix):])] = 0
	}
	for pair, err := range scanPrefix(ctx, snapshot, q.keys.IndexPrefix(Ready)) {
		if err != nil {
			return err
		}
		if tenant, partition, ok := q.keys.DecodeHeader(bytes.TrimSuffix(pair.Key, []byte{0})); ok {
			usedCounts[tenant] = max(usedCounts[tenant], min(partition+1, MaxPartitionCount))
		}
	}
	tenants := slices.Collect(maps.Keys(usedCounts))
	tenants = slices.DeleteFunc(tenants, func(tenant string) bool { return q.checkTenant(tenant) != nil })
	return processConcurrently(ctx, tenants, func(ctx context.Context, tenant string) error {
		return client.Update(ctx, func(txn *primakv.Txn) error {
			return q.repairTenantHeaders(ctx, txn, tenant, usedCounts[tenant])
		})
	})
}

func (q *Queue) repairTenantHeaders(ctx context.Context, txn Txn, tenant string, usedCount int) error {
	limits, storedCount, err := q.readTenant(ctx, txn, tenant)
	if err != nil {
		return err
	}
	expected := map[string][]byte{}
	for partition := range max(storedCount, usedCount) {
		header := q.keys.AppendPartition(nil, Ready, tenant, partition)
		pauseMarker := keyspace.Successor(header)
		expected[string(header)], expected[string(pauseMarker)] = nil, nil
		if partition < storedCount && limits != (TenantLimits{}) {
			expected[string(header)] = []byte{}
		}
		if partition < storedCount && limits.IsPaused {
			expected[string(pauseMarker)] = []byte{}
		}
	}
	return writeDifferences(ctx, txn, expected)
}

// writeDifferences writes the keys of expected that have another value. nil stands for an absent key.
func writeDifferences(ctx context.Context, txn Txn, expected map[string][]byte) error {
	keys := make([][]byte, 0, len(expected))
	for key := range expected {
		keys = append(keys, []byte(key))
	}
	values, err := txn.BatchGet(ctx, keys)
	for index, stored := range values {
		switch value := expected[string(keys[index])]; {
		case value == nil && stored != nil:
			err = cmp.Or(err, txn.Delete(keys[index]))
		case value != nil && (stored == nil || !bytes.Equal(stored, value)):
			err = cmp.Or(err, txn.Put(keys[index], value))
		}
	}
	return err
}
