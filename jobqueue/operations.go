package jobqueue

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/primakv/primakv"
)

// Enqueue stores job as Ready and returns it. job.ID must come from NewID and be enqueued only
// once: Enqueue saves a round trip by reading nothing.
func (q *Queue) Enqueue(ctx context.Context, txn *primakv.Txn, job Job) (Job, error) {
	if job.ID == (ID{}) {
		return Job{}, errors.New("job ID is zero, expected a result of NewID")
	}
	if err := checkTenant(job.Tenant); err != nil {
		return Job{}, err
	}
	job.State, job.Attempt, job.EndedAt = Ready, 0, time.Time{}
	return job, q.putJob(ctx, txn, job, Entry{}, job.Entry())
}

// Claim leases the oldest due job in one partition of tenant, or returns ErrEmpty. Concurrent claims
// get different jobs. If that job is past its deadline, Claim expires it instead: the returned job
// is Dead and the lease is zero.
func (q *Queue) Claim(ctx context.Context, txn *primakv.Txn, tenant string, partition int, now time.Time) (Job, Lease, error) {
	entry, err := q.scanHead(ctx, txn, Ready, tenant, partition, now)
	if err != nil {
		return Job{}, Lease{}, err
	}
	job, err := q.readIndexedJob(ctx, txn, entry)
	if err != nil {
		return Job{}, Lease{}, err
	}
	if !job.canRunAt(now) {
		job.State, job.EndedAt = Dead, now
		return job, Lease{}, q.putJob(ctx, txn, job, entry, job.Entry())
	}
	job.State = Running
	job.Attempt++
	lease := Lease{job.ID, job.Tenant, job.Attempt, now.Add(q.config.LeaseDuration)}
	if err := q.putJob(ctx, txn, job, entry, lease.Entry()); err != nil {
		return Job{}, Lease{}, err
	}
	return job, lease, txn.Put(q.encodeRecordKey(kindLease, job.ID[:]), encodeLease(lease))
}

// Heartbeat returns lease with a new expiry, or ErrLeaseLost.
func (q *Queue) Heartbeat(ctx context.Context, txn *primakv.Txn, lease Lease, now time.Time) (Lease, error) {
	key := q.encodeRecordKey(kindLease, lease.JobID[:])
	values, err := txn.BatchGet(ctx, [][]byte{key})
	if err != nil {
		return Lease{}, err
	}
	stored, err := checkLease(lease, values[0])
	if err != nil {
		return Lease{}, err
	}
	renewed := stored
	renewed.Expiry = now.Add(q.config.LeaseDuration)
	return renewed, errors.Join(
		txn.Put(key, encodeLease(renewed)),
		txn.Delete(q.encodeEntryKey(stored.Entry())),
		txn.Put(q.encodeEntryKey(renewed.Entry()), []byte(renewed.Tenant)))
}

// Complete makes the leased job Finished, or returns ErrLeaseLost.
func (q *Queue) Complete(ctx context.Context, txn *primakv.Txn, lease Lease, now time.Time) (Job, error) {
	job, stored, err := q.readLeasedJob(ctx, txn, lease)
	if err != nil {
		return Job{}, err
	}
	job.State, job.EndedAt = Finished, now
	return job, q.endAttempt(ctx, txn, job, stored.Entry())
}

// Retry makes the leased job Ready after delay, or returns ErrLeaseLost. A job that could not run
// by then expires.
func (q *Queue) Retry(ctx context.Context, txn *primakv.Txn, lease Lease, now time.Time, delay time.Duration) (Job, error) {
	job, stored, err := q.readLeasedJob(ctx, txn, lease)
	if err != nil {
		return Job{}, err
	}
	job = requeueOrExpire(job, now, delay)
	return job, q.endAttempt(ctx, txn, job, stored.Entry())
}

// RequeueStalled revokes the oldest expired lease in one shared partition, or returns ErrEmpty. The
// job becomes Ready, or expires if it cannot run again.
func (q *Queue) RequeueStalled(ctx context.Context, txn *primakv.Txn, partition int, now time.Time) (job Job, revoked Lease, err error) {
	entry, err := q.scanHead(ctx, txn, Running, "", partition, now)
	if err != nil {
		return Job{}, Lease{}, err
	}
	if job, err = q.readIndexedJob(ctx, txn, entry); err != nil {
		return Job{}, Lease{}, err
	}
	job = requeueOrExpire(job, now, 0)
	return job, Lease{job.ID, job.Tenant, job.Attempt, entry.Time}, q.endAttempt(ctx, txn, job, entry)
}

// DeleteOldest deletes the oldest job in one shared partition that reached state, Finished or Dead,
// at or before endedBy. It returns the job's former entry, or ErrEmpty.
func (q *Queue) DeleteOldest(ctx context.Context, txn *primakv.Txn, state State, partition int, endedBy time.Time) (Entry, error) {
	if state != Finished && state != Dead {
		return Entry{}, fmt.Errorf("state is %v, expected %v or %v", state, Finished, Dead)
	}
	entry, err := q.scanHead(ctx, txn, state, "", partition, endedBy)
	if err != nil {
		return Entry{}, err
	}
	if err := txn.Delete(q.encodeRecordKey(kindJob, entry.JobID[:])); err != nil {
		return Entry{}, err
	}
	return entry, q.moveEntry(ctx, txn, entry, Entry{})
}

func requeueOrExpire(job Job, now time.Time, delay time.Duration) Job {
	if readyAt := now.Add(delay); job.canRunAt(readyAt) {
		job.State, job.ReadyAt = Ready, readyAt
	} else {
		job.State, job.EndedAt = Dead, now
	}
	return job
}

// readIndexedJob returns the job that entry refers to.
func (q *Queue) readIndexedJob(ctx context.Context, txn *primakv.Txn, entry Entry) (Job, error) {
	job, err := q.GetJob(ctx, txn, entry.JobID)
	if errors.Is(err, primakv.ErrNotFound) || err == nil && job.State != entry.State {
		return Job{}, fmt.Errorf("job %v is in the %v index but has no record in that state: %w", entry.JobID, entry.State, ErrCorrupt)
	}
	return job, err
}

// readLeasedJob returns the job and the stored form of lease, in one round trip.
func (q *Queue) readLeasedJob(ctx context.Context, txn *primakv.Txn, lease Lease) (job Job, stored Lease, err error) {
	values, err := txn.BatchGet(ctx, [][]byte{q.encodeRecordKey(kindJob, lease.JobID[:]), q.encodeRecordKey(kindLease, lease.JobID[:])})
	if err != nil {
		return Job{}, Lease{}, err
	}
	if stored, err = checkLease(lease, values[1]); err != nil {
		return Job{}, Lease{}, err
	}
	job, err = decodeJob(lease.JobID, values[0])
	return job, stored, err
}

// checkLease decodes storedValue if it belongs to the same attempt as held.
func checkLease(held Lease, storedValue []byte) (Lease, error) {
	if storedValue != nil {
		if stored, err := decodeLease(held.JobID, storedValue); err != nil || stored.Attempt == held.Attempt {
			return stored, err
		}
	}
	return Lease{}, fmt.Errorf("attempt %d of job %v: %w", held.Attempt, held.JobID, ErrLeaseLost)
}

// endAttempt stores job, which is no longer Running, and deletes its lease.
func (q *Queue) endAttempt(ctx context.Context, txn *primakv.Txn, job Job, leaseEntry Entry) error {
	if err := q.putJob(ctx, txn, job, leaseEntry, job.Entry()); err != nil {
		return err
	}
	return txn.Delete(q.encodeRecordKey(kindLease, job.ID[:]))
}

func (q *Queue) putJob(ctx context.Context, txn *primakv.Txn, job Job, from, to Entry) error {
	if err := txn.Put(q.encodeRecordKey(kindJob, job.ID[:]), encodeJob(job)); err != nil {
		return err
	}
	return q.moveEntry(ctx, txn, from, to)
}
