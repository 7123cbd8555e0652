package jobqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

// discardingTxn accepts the writes of an Enqueue.
type discardingTxn struct{ Txn }

func (discardingTxn) ID() primakv.TxnID { return primakv.TxnID{} }

func (discardingTxn) PutIf(_, _, _ []byte) error { return nil }
func (discardingTxn) Put(_, _ []byte) error      { return nil }
func (discardingTxn) Add([]byte, int64) error    { return nil }

func TestEnqueueAfterBackwardClockStepIsDueAtOnce(t *testing.T) {
	latestClockReading.Store(time.Now().Add(time.Hour).UnixNano())
	defer latestClockReading.Store(0)
	queue, err := New(Config{LeaseDuration: time.Second})
	require.NoError(t, err)
	job, err := queue.Enqueue(t.Context(), discardingTxn{}, Job{ID: NewID(), Tenant: "tenant"})
	require.NoError(t, err)
	require.False(t, job.ReadyAt.After(time.Now()), "ReadyAt is %v", job.ReadyAt)
}

func (discardingTxn) Unwrap() *primakv.Txn { return nil }
