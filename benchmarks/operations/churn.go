package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/primakv/primakv"
)

// A fresh key or queue is on the same shard as the old one, and is measured right after it.
var (
	oldQueue   = table{"{churn}/old/", 32}
	freshQueue = table{"{churn}/fresh/", 32}
)

// queueLength is the number of entries that wait in oldQueue while others pass through it.
const queueLength = 100 * batchSize

func measureOldQueue(ctx context.Context, f *fixture) error {
	if err := f.fillTable(ctx, oldQueue, queueLength); err != nil {
		return err
	}
	return f.measureHeadScans(ctx, time.Time{})
}

// measureOldQueueWithSnapshot keeps a transaction open from before the first deletion.
func measureOldQueueWithSnapshot(ctx context.Context, f *fixture) error {
	if err := f.fillTable(ctx, oldQueue, queueLength); err != nil {
		return err
	}
	return f.client.View(ctx, func(txn *primakv.Txn) error {
		// View takes its snapshot at the first read.
		if err := oldQueue.checkScan(ctx, txn, 0, 0, 1); err != nil {
			return err
		}
		if err := f.measureHeadScans(ctx, time.Now().Add(f.snapshotAge)); err != nil {
			return err
		}
		return printDuration("scan in the old snapshot", func() error { return oldQueue.checkScan(ctx, txn, 0, 0, queueLength) })
	})
}

// measureHeadScans passes f.churnCount entries through oldQueue without scanning it, and then scans
// from its start, no earlier than notBefore.
func (f *fixture) measureHeadScans(ctx context.Context, notBefore time.Time) error {
	batchCount := f.churnCount / batchSize
	if err := printDuration(fmt.Sprintf("put and delete %d entries", batchCount*batchSize), func() error {
		// Rounds keep a deletion from overtaking the put of its entry.
		for start := 0; start < batchCount; start += queueLength / batchSize {
			if err := f.runTransactions(ctx, min(queueLength/batchSize, batchCount-start), 8, func(txn *primakv.Txn, index int) error {
				head := (start + index) * batchSize
				return errors.Join(oldQueue.deleteRange(txn, head, batchSize), oldQueue.putRange(txn, head+queueLength, batchSize))
			}); err != nil {
				return err
			}
		}
		return f.fillTable(ctx, freshQueue, batchSize)
	}); err != nil {
		return err
	}
	if err := sleep(ctx, time.Until(notBefore)); err != nil {
		return err
	}
	scanOldHead := func(txn *primakv.Txn) error { return oldQueue.checkScan(ctx, txn, 0, batchCount*batchSize, 1) }
	return errors.Join(
		printDuration("first head scan", func() error { return f.client.View(ctx, scanOldHead) }),
		f.printViewLatency(ctx, "head scan, old", scanOldHead),
		f.printViewLatency(ctx, "head scan, fresh", func(txn *primakv.Txn) error { return freshQueue.checkScan(ctx, txn, 0, 0, 1) }))
}

// measureOldCounter commits each add in a transaction of its own.
func measureOldCounter(ctx context.Context, f *fixture) error {
	oldCounter, freshCounter := []byte("{churn}/old"), []byte("{churn}/fresh")
	addTo := func(key []byte, count int) error {
		return f.runTransactions(ctx, count, 1024, func(txn *primakv.Txn, _ int) error { return txn.Add(key, 1) })
	}
	checkCounter := func(key []byte, expected int) func(*primakv.Txn) error {
		return func(txn *primakv.Txn) error {
			value, err := txn.Get(ctx, key)
			if err == nil && (len(value) != 8 || binary.LittleEndian.Uint64(value) != uint64(expected)) {
				return fmt.Errorf("counter %s is %x, expected %d", key, value, expected)
			}
			return err
		}
	}
	if err := printDuration(fmt.Sprintf("commit %d adds", f.churnCount), func() error {
		return errors.Join(addTo(oldCounter, f.churnCount), addTo(freshCounter, 1))
	}); err != nil {
		return err
	}
	return errors.Join(
		f.printViewLatency(ctx, "counter read, old", checkCounter(oldCounter, f.churnCount)),
		f.printViewLatency(ctx, "counter read, fresh", checkCounter(freshCounter, 1)))
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
