package jobqueue

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

// scanHookTxn answers each scan with no entries and the error of onScan.
type scanHookTxn struct {
	Txn
	onScan func() error
}

func (t *scanHookTxn) Scan(context.Context, []byte, []byte, primakv.ScanOptions) iter.Seq2[primakv.KeyValue, error] {
	return func(yield func(primakv.KeyValue, error) bool) {
		if err := t.onScan(); err != nil {
			yield(primakv.KeyValue{}, err)
		}
	}
}

func TestOneClaimLoadsThePartitionCountsAtATime(t *testing.T) {
	queue, err := New(Config{Prefix: "q/", LeaseDuration: time.Second})
	require.NoError(t, err)
	unexpected := &scanHookTxn{onScan: func() error {
		t.Error("a second claim scanned the partition counts")
		return nil
	}}

	_, err = queue.getCachedPartitionCount(t.Context(), &scanHookTxn{onScan: func() error { return primakv.ErrUnavailable }}, "tenant")
	require.ErrorIs(t, err, primakv.ErrUnavailable)

	isRepeated := false
	_, err = queue.getCachedPartitionCount(t.Context(), &scanHookTxn{onScan: func() error {
		isRepeated = true
		_, err := queue.getCachedPartitionCount(t.Context(), unexpected, "tenant")
		return err
	}}, "tenant")
	require.NoError(t, err)
	require.True(t, isRepeated, "the next claim repeats a failed first load")
}
