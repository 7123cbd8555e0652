package blackbox

import (
	"math"
	"time"

	"github.com/primakv/primakv"
)

func testWriteSkew(f fixture) {
	for isolation, expected := range map[primakv.Isolation]error{primakv.Serializable: primakv.ErrConflict, primakv.Snapshot: nil} {
		for _, keys := range [][2]string{{"skew/a", "skew/b"}, {"skew/{0}a", "skew/{0}b"}} {
			first := f.beginWith(isolation, makeGet(keys[0]), makePut(keys[1], "1"))
			second := f.beginWith(isolation, makeGet(keys[1]), makePut(keys[0], "2"))
			f.expectError("first Commit", first.Commit(f.ctx), nil)
			f.expectError("second Commit", second.Commit(f.ctx), expected)
		}
	}
}

func testPhantom(f fixture) {
	f.commit(makePut("phantom/m", ""))
	scan := operation{Kind: scanKind, Key: "phantom/", Options: primakv.ScanOptions{Limit: 1}}
	txn := f.begin(scan, makePut("phantom-count", "1"))
	f.commit(makePut("phantom/z", ""))
	f.expectError("Commit after an insert beyond the last returned key", txn.Commit(f.ctx), nil)
	txn = f.begin(scan, makePut("phantom-count", "1"))
	f.commit(makePut("phantom/a", ""))
	f.expectError("Commit after an insert before the last returned key", txn.Commit(f.ctx), primakv.ErrConflict)
}

func testAbortCausesNoConflict(f fixture) {
	writes := []operation{makePut("abort/a", "1"), makePut("abort/b", "1"), makePut("abort/c", "1")}
	older, aborted := f.begin(makeGet("abort/a"), writes[1], writes[2]), f.begin(writes...)
	prepared, err := aborted.Prepare(f.ctx)
	requireNoError(f.T, err)
	if outcome, err := f.client.Resolve(f.ctx, aborted.ID()); err != nil || outcome.State != primakv.Pending {
		f.Errorf("Resolve of a live transaction returned %+v and %v, expected pending", outcome, err)
	}
	_, err = f.client.Abort(f.ctx, primakv.TxnID{StartTS: aborted.ID().StartTS, Primary: []byte("x{abort/a}")})
	f.expectError("Abort with another primary on the same shard", err, primakv.ErrWrongPrimary)
	for range 3 {
		_, err = f.client.Abort(f.ctx, aborted.ID())
		f.expectError("Abort", err, nil)
	}
	for lock, err := range f.client.ListLocks(f.ctx) {
		if err != nil || lock.Txn.StartTS == aborted.ID().StartTS {
			f.Errorf("ListLocks after Abort returned %+v and %v", lock, err)
		}
	}
	f.expectError("Commit of an older transaction", older.Commit(f.ctx), nil)
	_, err = f.client.CommitPrepared(f.ctx, prepared)
	f.expectError("CommitPrepared after Abort", err, primakv.ErrTxnAborted)
	f.expectValue("abort/a", nil)
}

func testDecidedTxn(f fixture) {
	committed, rolledBack, aborted := f.begin(makePut("decided/a", "1")), f.begin(makePut("decided/b", "1")), f.begin(makePut("decided/c", "1"))
	for range 2 {
		f.expectError("Commit", committed.Commit(f.ctx), nil)
		f.expectError("Rollback after Commit", committed.Rollback(f.ctx), primakv.ErrTxnCommitted)
		f.expectError("Put after Commit", committed.Put([]byte("decided/a"), nil), primakv.ErrTxnCommitted)
		f.expectError("Rollback", rolledBack.Rollback(f.ctx), nil)
		f.expectError("Commit after Rollback", rolledBack.Commit(f.ctx), primakv.ErrTxnAborted)
		_, err := f.client.Abort(f.ctx, aborted.ID())
		f.expectError("Abort before Commit", err, nil)
		f.expectError("Commit after Abort", aborted.Commit(f.ctx), primakv.ErrTxnAborted)
	}
	f.expectValue("decided/c", nil)
}

func testAdd(f fixture) {
	first, second := f.begin(makeAdd("add/n", math.MaxInt64)), f.begin(makeAdd("add/n", 1))
	f.expectError("second Add", second.Commit(f.ctx), nil)
	f.expectError("first Add", first.Commit(f.ctx), nil)
	f.expectValue("add/n", encodeInteger(math.MinInt64))
	for _, value := range []string{"", "text"} {
		f.commit(makePut("add/text", value))
		f.expectError("Add to text", f.begin(makeAdd("add/n", 1), makeAdd("add/text", 1)).Commit(f.ctx), primakv.ErrNotInteger)
		f.expectValue("add/n", encodeInteger(math.MinInt64))
	}
}

func testSkipLocked(f fixture) {
	f.commit(makePut("skip/{0}/a", "1"), makePut("skip/{0}/b", "1"))
	f.expectValue("skip/{0}/a", []byte("1"))
	_, err := f.begin(makePut("skip/{0}/a", "2")).Prepare(f.ctx)
	requireNoError(f.T, err)
	scan := operation{Kind: scanKind, Key: "skip/{0}/", Options: primakv.ScanOptions{SkipLocked: true}}
	requireNoError(f.T, executeOperation(f.ctx, f.begin(), &scan))
	if len(scan.Entries) != 1 || scan.Entries[0].Key != "skip/{0}/b" {
		f.Errorf("SkipLocked scan returned %q, expected only the unlocked key", scan.Entries)
	}
}

// testFirstAttemptDoesNotWait locks a key after the snapshot of an Update's first attempt. The lock's
// transaction then rolls back, so an attempt that had waited for it would commit without a rerun.
func testFirstAttemptDoesNotWait(f fixture) {
	for _, keys := range [][2]string{{"wait/{0}a", "wait/{0}b"}, {"wait/a", "wait/b"}} {
		holder, attemptCount := f.begin(makePut(keys[0], "holder")), 0
		rolledBack := make(chan error, 1)
		requireNoError(f.T, f.client.Update(f.ctx, func(txn *primakv.Txn) error {
			operations := []operation{makeGet(keys[0]), makePut(keys[0], "update"), makePut(keys[1], "update")}
			err := executeProgram(f.ctx, txn, program{operations: operations}, &txnRecord{})
			if attemptCount++; attemptCount == 1 {
				_, prepareErr := holder.Prepare(f.ctx)
				requireNoError(f.T, prepareErr)
				time.AfterFunc(time.Second, func() { rolledBack <- holder.Rollback(f.ctx) })
			}
			return err
		}))
		f.expectError("Rollback of the lock's transaction", <-rolledBack, nil)
		if attemptCount < 2 {
			f.Errorf("Update of %q made %d attempts, expected a rerun", keys, attemptCount)
		}
		f.expectValue(keys[0], []byte("update"))
		f.expectValue(keys[1], []byte("update"))
	}
}
