package jobqueue

import (
	"context"
	"iter"
	"reflect"
	"sync"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
)

// Txn is the part of [*primakv.Txn] that the writing operations use, with the same contracts. In particular,
// the methods must copy the keys and values that they retain. Each operation starts with a BatchGet of no keys. A
// wrapper of a *primakv.Txn must forward that with its context. Any other implementation must not commit while
// an operation runs. If a wrapper blocks an operation for a second while Commit waits for it, as one that holds
// a mutex in all its methods does, the transaction fails with primakv.ErrTxnAborted.
type Txn interface {
	ID() primakv.TxnID
	BatchGet(ctx context.Context, keys [][]byte) ([][]byte, error)
	Scan(ctx context.Context, start, end []byte, options primakv.ScanOptions) iter.Seq2[primakv.KeyValue, error]
	Put(key, value []byte) error
	PutIf(key, value, expected []byte) error
	Delete(key []byte) error
	DeleteIf(key, expected []byte) error
	Add(key []byte, delta int64) error
	Rollback(ctx context.Context) error
}

// wrappedTxn is a caller's wrapper, with the transaction that it forwards to.
type wrappedTxn struct {
	Txn
	target *client.Txn
}

// getClientTxn returns the transaction behind a result of beginOperation, or nil for another implementation.
func getClientTxn(txn Txn) *client.Txn {
	switch txn := txn.(type) {
	case *primakv.Txn:
		return (*client.Txn)(txn)
	case wrappedTxn:
		return txn.target
	}
	return nil
}

// getClient returns the client of a result of beginOperation, or nil for another implementation.
func getClient(txn Txn) *primakv.Client {
	if target := getClientTxn(txn); target != nil {
		return (*primakv.Client)(target.GetClient())
	}
	return nil
}

// beginOperation waits until no other operation of any Queue uses txn. Two would take the same index entry,
// since the scans of one transaction do not skip each other's entries.
func beginOperation(ctx context.Context, txn Txn) (resolved Txn, unlock func()) {
	if target := getClientTxn(txn); target != nil {
		return txn, target.LockOperation()
	}
	if target := client.FindTxn(ctx, txn.BatchGet); target != nil {
		return wrappedTxn{txn, target}, target.LockOperation()
	}
	return txn, lockOtherTxn(txn)
}

// runningOperations maps a Txn without a client.Txn to a chan struct{} that is closed when its operation ends.
var runningOperations sync.Map

func lockOtherTxn(txn Txn) (unlock func()) {
	if !reflect.ValueOf(txn).Comparable() {
		txn = nil // Such values have no identity, and share one lock.
	}
	ended := make(chan struct{})
	for {
		running, isRunning := runningOperations.LoadOrStore(txn, ended)
		if !isRunning {
			return func() {
				runningOperations.Delete(txn)
				close(ended)
			}
		}
		<-running.(chan struct{})
	}
}
