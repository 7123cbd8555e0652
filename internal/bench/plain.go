package bench

import (
	"context"
	"iter"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
)

// plainTxn replaces SkipLocked scans and Add with plain scans, reads and puts, so that the workers of one tenant
// conflict. Options.Plain turns it on to measure that contention; see journal/jobqueue.md.
type plainTxn struct {
	jobqueue.Txn
	ctx context.Context // For the read of Add.
}

func (w *worker) applyPlainOption(txn jobqueue.Txn) jobqueue.Txn {
	if w.options.Plain {
		return plainTxn{txn, w.ctx}
	}
	return txn
}

// Unwrap returns nil for a transaction of the gateway.
func (t plainTxn) Unwrap() *primakv.Txn {
	txn, _ := t.Txn.(*primakv.Txn)
	return txn
}

func (t plainTxn) Scan(ctx context.Context, start, end []byte, options primakv.ScanOptions) iter.Seq2[primakv.KeyValue, error] {
	options.SkipLocked = false
	return t.Txn.Scan(ctx, start, end, options)
}

func (t plainTxn) Add(key []byte, delta int64) error {
	values, err := t.BatchGet(t.ctx, [][]byte{key})
	if err != nil {
		return err
	}
	count, err := layout.DecodeInteger(key, values[0])
	if err != nil {
		return err
	}
	return t.Put(key, layout.EncodeInteger(count+delta))
}
