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
// the methods must copy the keys and values that they retain. Another implementation must not commit while an
// operation runs.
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

// runningOperations maps a Txn of another type than *primakv.Txn to a chan struct{} that is closed when its operation ends.
var runningOperations sync.Map

// lockTxn waits until no other operation of any Queue uses txn. Two would take the same index entry,
// since the scans of one transaction do not skip each other's entries.
func lockTxn(txn Txn) (unlock func()) {
	if own, ok := txn.(*primakv.Txn); ok {
		return (*client.Txn)(own).LockOperation()
	}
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
