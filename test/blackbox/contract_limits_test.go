package blackbox

import (
	"fmt"
	"strings"

	"github.com/primakv/primakv"
)

func testSizeLimits(f fixture) {
	key, value := strings.Repeat("k", 8<<10), strings.Repeat("v", 1<<20)
	txn := f.begin(makePut(key, value))
	f.expectError("Put of a long key", txn.Put([]byte(key+"k"), nil), primakv.ErrTooLarge)
	f.expectError("Put of a long value", txn.Put([]byte("k"), []byte(value+"v")), primakv.ErrTooLarge)
	f.expectError("Commit after refused writes", txn.Commit(f.ctx), nil)
	f.expectValue(key, []byte(value))

	txn = f.begin()
	for index := range 10 {
		key := fmt.Sprintf("size/{0}/%d", index)
		requireNoError(f.T, txn.Put([]byte(key), []byte(value[len(key):])))
	}
	f.expectError("Put beyond 10 MiB", txn.Put([]byte("k"), nil), primakv.ErrTooLarge)
	f.expectError("Commit of 10 MiB", txn.Commit(f.ctx), nil)

	txn = f.begin()
	for index := range 100_000 {
		requireNoError(f.T, txn.Put(fmt.Appendf(nil, "count/%d", index), nil))
	}
	f.expectError("Put beyond 100,000 keys", txn.Put([]byte("k"), nil), primakv.ErrTooLarge)
	f.expectError("Commit of 100,000 keys", txn.Commit(f.ctx), nil)

	for prefix, expectedCount := range map[string]int{"size/": 10, "count/": 100_000} {
		scan := operation{Kind: scanKind, Key: prefix, Options: primakv.ScanOptions{Reverse: true}}
		if err := executeOperation(f.ctx, f.begin(), &scan); err != nil || len(scan.Entries) != expectedCount {
			f.Errorf("scan %q returned %d entries and %v, expected %d entries", prefix, len(scan.Entries), err, expectedCount)
		}
	}
}

func testInvalidCalls(f fixture) {
	f.expectError("Put of an empty key", f.begin().Put(nil, nil), primakv.ErrInvalidArgument)
	err := f.client.View(f.ctx, func(txn *primakv.Txn) error { return txn.Put([]byte("k"), nil) })
	f.expectError("Put in View", err, primakv.ErrInvalidArgument)
	_, err = f.client.Abort(f.ctx, primakv.TxnID{})
	f.expectError("Abort of the zero TxnID", err, primakv.ErrInvalidArgument)
	_, err = f.client.Abort(f.ctx, primakv.TxnID{StartTS: 1 << 62, Primary: []byte("k")})
	f.expectError("Abort at a timestamp that the oracle has not reached", err, primakv.ErrInvalidArgument)
	_, err = f.client.CommitPrepared(f.ctx, primakv.PreparedTxn{})
	f.expectError("CommitPrepared of the zero PreparedTxn", err, primakv.ErrInvalidArgument)
	if _, err = f.client.Begin(f.ctx, primakv.WithLockTTL(primakv.MaxLockTTL+1)); err == nil {
		f.Error("Begin accepted a TTL above MaxLockTTL")
	}
	closed := f.cluster.openClient()
	requireNoError(f.T, closed.Close())
	_, err = closed.Begin(f.ctx)
	f.expectError("Begin after Close", err, primakv.ErrClosed)
}
