package jobqueue

import (
	"context"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
)

// The revocation list of a job holds the tokens of the leases that RequeueStalled has revoked and no release has uncounted.
// It is deleted with the job, so a token in it proves that the record under the ID is still the job that was claimed.

// maxRevocationCount is the number of 8-byte tokens that fit one value after its version byte. The oldest token is then dropped.
const maxRevocationCount = (primakv.MaxValueSize - 1) / 8

func (q *Queue) readRevocations(ctx context.Context, txn Txn, id ID) (tokens []uint64, err error) {
	values, err := txn.BatchGet(ctx, [][]byte{q.keys.AppendRevocations(nil, id)})
	if err != nil {
		return nil, err
	}
	return layout.DecodeRevocations(values[0]), nil
}

func (q *Queue) putRevocations(ctx context.Context, txn Txn, id ID, tokens []uint64) error {
	key := q.keys.AppendRevocations(nil, id)
	if len(tokens) == 0 {
		return checkWrites(ctx, txn, txn.Delete(key))
	}
	return checkWrites(ctx, txn, txn.Put(key, layout.EncodeRevocations(tokens[max(0, len(tokens)-maxRevocationCount):])))
}

// revokeLease requeues or expires the job of a Running entry.
func (q *Queue) revokeLease(ctx context.Context, txn Txn, stalled indexedJob, now time.Time) (Job, error) {
	job := requeueOrExpire(stalled.job, now, 0)
	if job.State == Dead {
		job.ReadyAt = stalled.job.ReadyAt // A release returns the job to its position.
	}
	tokens, err := q.readRevocations(ctx, txn, job.ID)
	if err != nil {
		return Job{}, err
	}
	if err := q.endAttempt(ctx, txn, job, stalled.entry); err != nil {
		return Job{}, err
	}
	return job, q.putRevocations(ctx, txn, job.ID, append(tokens, stalled.lease.Token))
}
