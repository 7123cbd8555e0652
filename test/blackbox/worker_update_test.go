package blackbox

import (
	"context"
	"errors"
	"slices"

	"github.com/primakv/primakv"
)

// errRejected is an application's own error, which it derives from its reads.
var errRejected = errors.New("the function rejected the transaction")

func (w *worker) runUpdate(ctx context.Context, p program) { _ = w.recordUpdate(ctx, p) }

// recordUpdate records every attempt of one Update, and returns its error unless that is errRejected.
func (w *worker) recordUpdate(ctx context.Context, p program) error {
	var r *txnRecord
	// Txn.ID takes a snapshot or confirms an early read, unless the attempt has ended.
	defersID, attempts := w.random.IntN(4) != 0, map[*txnRecord]*primakv.Txn{}
	invoked := getElapsedTime()
	err := w.chooseClient().Update(ctx, func(txn *primakv.Txn) error {
		if r != nil {
			r.setCannotCommit("Update reran the function")
		}
		switch {
		case defersID && !p.hasReads():
			r = w.addRecord("no snapshot: "+p.shape, p, primakv.TxnID{}, invoked)
			r.HasNoSnapshot, attempts[r] = true, txn
		case defersID && r == nil:
			r = w.addRecord("Update "+p.shape, p, primakv.TxnID{}, invoked)
			r.HasLateID, r.Returned, attempts[r] = true, 0, txn
			return w.executeBeforeID(ctx, txn, p, r)
		default:
			r = w.addRecord("Update "+p.shape, p, txn.ID(), invoked)
		}
		return executeProgram(ctx, txn, p, r)
	}, primakv.WithIsolation(p.isolation))
	for attempt, txn := range attempts {
		if attempt.ID = txn.ID(); attempt.Returned == 0 {
			attempt.Returned = getElapsedTime() // The timestamp may have arrived after a failed read returned.
		}
	}
	if errors.Is(err, errRejected) {
		r.IsResult = true
		r.setCannotCommit(err.Error())
		return nil
	}
	if r != nil {
		r.IsResult = err == nil
		r.recordCommit("Update", invoked, err)
	}
	countRefusal(err)
	return err
}

// executeBeforeID runs p so that its first read can be early, and draws one of the ways to end the function.
func (w *worker) executeBeforeID(ctx context.Context, txn *primakv.Txn, p program, r *txnRecord) error {
	if gets := p.operations; len(gets) >= 2 && gets[0].Kind == getKind && gets[1].Kind == getKind && w.random.IntN(2) == 0 {
		values, err := txn.BatchGet(ctx, [][]byte{[]byte(gets[0].Key), []byte(gets[1].Key)})
		if err != nil {
			return err
		}
		for index, value := range values {
			r.Operations = append(r.Operations, operation{Kind: getKind, Key: gets[index].Key, Value: value})
		}
		p.operations = p.operations[2:]
	}
	p.operations = markLaterReads(p.operations, len(r.Operations) > 0)
	if err := executeProgram(ctx, txn, p, r); err != nil {
		return err
	}
	r.Returned = getElapsedTime()
	switch w.random.IntN(12) {
	case 0:
		r.ID = txn.ID()
	case 1:
		return errRejected
	case 2:
		return errors.Join(errRejected, txn.Rollback(ctx))
	}
	return nil
}

// markLaterReads returns a copy of operations with IsAtStartTS on plain scans and on each read after the first read of the store.
func markLaterReads(operations []operation, hasRead bool) []operation {
	marked := slices.Clone(operations)
	for index, o := range marked {
		marked[index].IsAtStartTS = !o.isWrite() && (hasRead || o.Kind == scanKind && !o.Options.SkipLocked)
		hasRead = hasRead || len((&txnRecord{Operations: operations[:index+1]}).listStoreReads()) > 0
	}
	return marked
}
