package jobqueue

import (
	"context"
	"iter"

	"github.com/primakv/primakv"
)

// Txn is the part of [*primakv.Txn] that the writing operations use, with the same contracts. In particular,
// the methods must copy the keys and values that they retain.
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
