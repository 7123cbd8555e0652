package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

const headScanBatchSize = 10_000

var errBacklogExhausted = errors.New("the queue is empty; raise --backlog or shorten --duration")

// headScanRun is one generator of the headscan workload, in which all workers contend for the first
// entry of one queue.
type headScanRun struct {
	options *Options
	client  *primakv.Client
	prefix  []byte // Each key is prefix and its index in 8 big-endian bytes.

	mutex   sync.Mutex
	deleted digest // Of the indexes that committed transactions have deleted.
}

// RunHeadScan runs the headscan workload under a key prefix of its own, which it leaves in place.
func RunHeadScan(ctx context.Context, client *primakv.Client, options Options) (Result, error) {
	if err := options.normalize(); err != nil {
		return Result{}, err
	}
	r := &headScanRun{options: &options, client: client, prefix: []byte("h/{" + options.RunID + "}/")}
	if err := joinRun(ctx, client, &options, "headscan"); err != nil {
		return Result{}, err
	}
	if err := processShare(ctx, &options, countBatches(options.Backlog, headScanBatchSize), r.writeBatch); err != nil {
		return Result{}, fmt.Errorf("write the backlog: %w", err)
	}
	start, err := agreeOnStart(ctx, client, &options)
	if err != nil {
		return Result{}, err
	}
	result, err := measure(ctx, client, &options, "headscan", start, r.step, newIntervalLogger(&options, start))
	if err == nil {
		err = r.verify(ctx, &result)
	}
	return result, err
}

func (r *headScanRun) writeBatch(ctx context.Context, batchIndex int) error {
	return updateUntilCommitted(ctx, r.client, func(txn *primakv.Txn) (err error) {
		end := min((batchIndex+1)*headScanBatchSize, r.options.Backlog)
		for index := batchIndex * headScanBatchSize; index < end && err == nil; index++ {
			err = txn.Put(binary.BigEndian.AppendUint64(slices.Clip(r.prefix), uint64(index)), nil)
		}
		return err
	})
}

func (r *headScanRun) step(w *worker, _ time.Time) (sample, error) {
	var index uint64
	result, err := w.runTxn(r.client, func(txn *primakv.Txn) error {
		for head, err := range txn.Scan(w.ctx, r.prefix, primakv.PrefixEnd(r.prefix), primakv.ScanOptions{Limit: 1}) {
			if err != nil {
				return err
			}
			index = binary.BigEndian.Uint64(head.Key[len(r.prefix):])
			return txn.Delete(head.Key)
		}
		return errBacklogExhausted
	})
	if errors.Is(result.err, errBacklogExhausted) {
		return sample{}, errBacklogExhausted
	}
	if result.isCommitted {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.deleted.add(hashUint64(index), 1)
	}
	return w.newSample(operationDelete, busiestTenant, result), err
}

// verify checks that the transactions have deleted the first entries, each once, and no others.
func (r *headScanRun) verify(ctx context.Context, result *Result) error {
	r.options.logProgress("verifying")
	ledgers, err := exchange(ctx, r.client, r.options, "ledger", r.deleted)
	if err != nil {
		return err
	}
	var deleted digest
	for _, ledger := range ledgers {
		deleted.merge(ledger)
	}
	if deleted != digestIndexes(0, deleted.Count) {
		result.addViolations(fmt.Sprintf("the %d commits did not delete the first entries, each once", deleted.Count))
	}
	isOwn := func(key []byte) bool { return bytes.HasPrefix(key, r.prefix) }
	if result.LocksLeft, err = countRemainingLocks(ctx, r.client, lockCleanupTimeout, isOwn); err != nil {
		return err
	}
	stored, err := r.readStoredIndexes(ctx)
	if expected := digestIndexes(deleted.Count, int64(r.options.Backlog)); err == nil && stored != expected {
		result.addViolations(fmt.Sprintf("the %d stored entries are not the last %d of the backlog", stored.Count, expected.Count))
	}
	return err
}

func (r *headScanRun) readStoredIndexes(ctx context.Context) (stored digest, err error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	err = r.client.View(ctx, func(txn *primakv.Txn) error {
		stored = digest{}
		for entry, err := range txn.Scan(ctx, r.prefix, primakv.PrefixEnd(r.prefix), primakv.ScanOptions{}) {
			if err != nil {
				return err
			}
			stored.add(hashUint64(binary.BigEndian.Uint64(entry.Key[len(r.prefix):])), 1)
		}
		return nil
	})
	return stored, err
}

// digestIndexes returns the digest of the indexes in [start, end).
func digestIndexes(start, end int64) (indexes digest) {
	for index := start; index < end; index++ {
		indexes.add(hashUint64(uint64(index)), 1)
	}
	return indexes
}
