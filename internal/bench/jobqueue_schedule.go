package bench

import (
	"errors"
	"time"

	"github.com/primakv/primakv/jobqueue"
)

// failureRetryDelay is how long a worker whose lease is still valid waits before it repeats a failed call.
const failureRetryDelay = 100 * time.Millisecond

// The functions of this file run under the mutex of stripe. They keep this invariant over all
// generators: each Ready job has one taskClaim for its partition, each ended job one deletion
// task, and each lease has a worker or a taskStallCheck. A scan takes whichever job is first.

// scheduleSuccessors adds the tasks that follow a committed change. A worker whose commit was not
// acknowledged has crashed, so its lease is left to the stall check.
func (r *jobQueueRun) scheduleSuccessors(w *worker, stripe *jobQueueStripe, current task, change transition, tenant int32, isAcknowledged bool, now time.Time) {
	switch current.kind {
	case taskClaim:
		current.time = change.from.Time.UnixNano()
		stripe.schedule(current, taskPoll, now)
	case taskStallCheck:
		stripe.postpone(current, taskStallCheck, now) // The partition may hold more expired leases.
	}
	to := change.to
	next := task{time: to.Time.UnixNano(), jobID: to.JobID, held: change.held, tenant: tenant, partition: int32(r.queue.LocateEntry(to))}
	switch {
	case to.State == jobqueue.Ready && current.kind == taskRetry:
		stripe.postpone(next, taskClaim, to.Time)
	case to.State == jobqueue.Ready:
		stripe.schedule(next, taskClaim, to.Time)
	case to.State == jobqueue.Finished:
		stripe.schedule(next, taskDeleteFinished, to.Time.Add(r.options.EndedRetention))
	case to.State == jobqueue.Dead:
		stripe.schedule(next, taskDeleteDead, to.Time.Add(r.options.EndedRetention))
	case to.State != jobqueue.Running:
	case !isAcknowledged:
		stripe.schedule(next, taskStallCheck, to.Time)
	case current.kind == taskHeartbeat:
		stripe.schedule(next, current.endKind, now.Add(r.options.JobDuration/2))
	case w.random.Float64() < stallFraction:
		stripe.schedule(next, taskStallCheck, to.Time)
		// The worker resumes while another may be running the job.
		stripe.schedule(next, taskLateComplete, to.Time.Add(r.options.JobDuration/2))
	default:
		next.endKind = taskComplete
		if change.held.maxAttempts == 1 || change.held.attempt == 1 && w.random.Float64() < retryFraction {
			next.endKind = taskRetry
		}
		stripe.schedule(next, taskHeartbeat, now.Add(r.options.JobDuration/2))
	}
}

// scheduleRecovery adds the task that follows one that changed nothing. cause is nil if the commit
// was abandoned.
func (r *jobQueueRun) scheduleRecovery(stripe *jobQueueStripe, current task, cause error, now time.Time) {
	switch current.kind {
	case taskClaim, taskDeleteFinished, taskDeleteDead:
		stripe.postpone(current, current.kind, now.Add(r.options.JobDuration))
	case taskStallCheck:
		if !errors.Is(cause, jobqueue.ErrEmpty) {
			stripe.schedule(current, taskStallCheck, now)
		}
	case taskHeartbeat, taskComplete, taskRetry, taskLateComplete:
		switch retryAt, expiry := now.Add(failureRetryDelay), time.Unix(0, current.time); {
		case errors.Is(cause, jobqueue.ErrLeaseLost):
		case cause != nil && retryAt.Before(expiry):
			stripe.postpone(current, current.kind, retryAt)
		default:
			stripe.schedule(current, taskStallCheck, expiry)
		}
	}
}
