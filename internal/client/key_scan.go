package client

import (
	"context"
	"errors"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// VisitPossibleKeys calls visit, in no order, for each key with prefix that the snapshot has or may have: it visits a key with
// an undecided lock instead of waiting for that. Such a key does not count as read. visit may use t.
// A read-only transaction scans an empty prefix only once.
func (t *Txn) VisitPossibleKeys(ctx context.Context, prefix []byte, visit func(key []byte)) error {
	if _, isKnownEmpty := t.emptyPrefixes.Load(string(prefix)); isKnownEmpty {
		return nil
	}
	isEmpty := true
	err := t.visitPossibleKeys(ctx, coordinator.KeyRange{Start: prefix, End: keyspace.PrefixEnd(prefix)}, func(key []byte) {
		isEmpty = false
		visit(key)
	})
	if err == nil && isEmpty && t.txn.IsReadOnly() {
		t.emptyPrefixes.Store(string(prefix), struct{}{})
	}
	return err
}

func (t *Txn) visitPossibleKeys(ctx context.Context, keyRange coordinator.KeyRange, visit func(key []byte)) error {
	t.mutex.Lock()
	scan, err := t.txn.NewScan(keyRange, coordinator.ScanOptions{KeysOnly: true})
	t.mutex.Unlock()
	if err != nil {
		return err
	}
	for scan.ReportLocks(); ; {
		entry, err := t.readNext(ctx, scan, func() {})
		if blocked, isBlocked := errors.AsType[*coordinator.ScanBlockedError](err); isBlocked {
			visit(blocked.Key)
			if err := t.visitPossibleKeys(ctx, coordinator.KeyRange{Start: keyRange.Start, End: blocked.Key}, visit); err != nil {
				return err
			}
			return t.visitPossibleKeys(ctx, coordinator.KeyRange{Start: keyspace.Successor(blocked.Key), End: keyRange.End}, visit)
		}
		if err != nil || entry.Key == nil {
			return err
		}
		keyRange.Start = keyspace.Successor(entry.Key)
		visit(entry.Key)
	}
}
