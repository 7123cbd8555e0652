package main

import (
	"context"
	"errors"
	"fmt"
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
		failures = errors.Join(failures, f.printBatchGetLatency(ctx, fmt.Sprintf("cold batch get %d", count), rows, coldKeyCount, count))
	}
	for _, count := range []int{100, 1000, 1_000_000} {
		failures = errors.Join(failures, f.printScanLatency(ctx, fmt.Sprintf("cold scan %d, all shards", count), rows, coldKeyCount, count))
	}
	return failures
}
