package jobqueue_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
)

// outageTxn is a Txn that hides the Go client, and cannot read the keys of one job.
type outageTxn struct {
	jobqueue.Txn
	unavailableID jobqueue.ID
}

func (outageTxn) Unwrap() *primakv.Txn { return nil }

func (t outageTxn) BatchGet(ctx context.Context, keys [][]byte) ([][]byte, error) {
	if slices.ContainsFunc(keys, func(key []byte) bool { return bytes.HasSuffix(key, t.unavailableID[:]) }) {
		return nil, primakv.ErrUnavailable
	}
	return t.Txn.BatchGet(ctx, keys)
}

// See journal/bug-other-txn-stops-at-an-unavailable-job.md.
func TestOtherTxnPassesAJobOnAnUnavailableShard(t *testing.T) {
	const maxClaimCount = 3
	f := startQueue(t)
	head := f.enqueue(jobqueue.Job{ReadyAt: epoch.Add(-time.Hour)})
	f.enqueue(jobqueue.Job{ReadyAt: epoch})
	f.listPairs() // This waits for the locks.
	var violation error
	for range maxClaimCount {
		txn, err := f.client.Begin(t.Context())
		require.NoError(t, err)
		_, _, violation = f.queue.Claim(t.Context(), outageTxn{txn, head.ID}, tenant, 0, epoch)
		require.NoError(t, txn.Rollback(t.Context()))
		if violation == nil {
			break
		}
	}
	knownbug.ExpectRace(t, violation) // A claim skips the head while a reservation of the previous one remains.
}
