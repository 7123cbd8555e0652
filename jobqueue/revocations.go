package jobqueue

import (
	"context"
	"time"

	"github.com/primakv/primakv/internal/queue/layout"
)

// The revocation list of a job holds the tokens of the leases that RequeueStalled has revoked and no release has uncounted.
// It is deleted with the job, so a token in it proves that the record under the ID is still the job that was claimed.
// It also holds the receipts of the operations of Apply after which the job can run again.

func (q *Queue) readRevocations(ctx context.Context, txn Txn, id ID) (layout.Revocations, error) {
	values, err := txn.BatchGet(ctx, [][]byte{q.keys.AppendRevocations(nil, id)})
	if err != nil {
		return layout.Revocations{}, err
	}
	return layout.DecodeRevocations(values[0]), nil
}

func (q *Queue) putRevocations(ctx context.Context, txn Txn, id ID, list layout.Revocations) error {
	key := q.keys.AppendRevocations(nil, id)
	if len(list.Tokens) == 0 && len(list.Receipts) == 0 {
		return checkWrites(ctx, txn, txn.Delete(key))
	}
	return checkWrites(ctx, txn, txn.Put(key, layout.EncodeRevocations(list)))
}

// revokeLease requeues or expires the job of a Running entry.
func (q *Queue) revokeLease(ctx context.Context, txn Txn, stalled indexedJob, now time.Time) (Job, error) {
	job := requeueOrExpire(stalled.job, now, 0)
	if job.State == Dead {
		job.ReadyAt = stalled.job.ReadyAt // A release returns the job to its position.
	}
	list, err := q.readRevocations(ctx, txn, job.ID)
	if err != nil {
		return Job{}, err
	}
	if err := q.endAttempt(ctx, txn, job, stalled.entry); err != nil {
		return Job{}, err
	}
	list.Tokens = append(list.Tokens, stalled.lease.Token)
	return job, q.putRevocations(ctx, txn, job.ID, list)
}
