package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/primakv/primakv"
)

// coldKeyCount is about twice what the default memory limit caches.
const coldKeyCount = 16_000_000

// measureColdReads reads random parts of a table that exceeds the nodes' caches. The operating
// system may still cache its files.
func measureColdReads(ctx context.Context, f *fixture) error {
	rows := table{"cold/", usualValueSize}
	failures := printDuration(fmt.Sprintf("fill %d keys", coldKeyCount), func() error { return f.fillTable(ctx, rows, coldKeyCount) })
	if failures != nil {
		return failures
	}
	for _, count := range []int{100, 1000} {
		failures = errors.Join(failures, f.printViewLatency(ctx, fmt.Sprintf("cold batch get %d", count), func(txn *primakv.Txn) error {
			return rows.checkBatchGet(ctx, txn, rand.IntN(coldKeyCount-count), count)
		}))
	}
	for _, count := range []int{100, 1000, 1_000_000} {
		failures = errors.Join(failures, f.printViewLatency(ctx, fmt.Sprintf("cold scan %d, all shards", count), func(txn *primakv.Txn) error {
			start := rand.IntN(coldKeyCount - count)
			return rows.checkScan(ctx, txn, start, start, count)
		}))
	}
	return failures
}
