package bench

import (
	"errors"
	"time"

	"github.com/primakv/primakv/jobqueue"
)

// The functions of this file run under the mutex of lane. They keep this invariant over all
// generators: each Ready job has one taskClaim and each ended job one deletion task for its
// partition, and each lease has a worker or a taskStallCheck. A scan takes whichever job is first.

// scheduleSuccessors adds the tasks that follow a committed change. A worker whose commit was not
// acknowledged has crashed, so its lease is left to the stall check.
func (r *jobQueueRun) scheduleSuccessors(w *worker, lane *jobQueueLane, current task, change transition, tenant int32, isAcknowledged bool, now time.Time) {
	switch current.kind {
	case taskClaim:
		current.time = change.from.Time.UnixNano()
		lane.schedule(current, taskPoll, now)
	case taskStallCheck:
		lane.postpone(current, taskStallCheck, now) // The partition may hold more expired leases.
	}
	to := change.to
	next := task{time: to.Time.UnixNano(), jobID: to.JobID, attempt: change.attempt, token: change.token, tenant: tenant, partition: int32(r.queue.LocateEntry(to))}
	switch {
	case to.State == jobqueue.Ready && current.kind == taskRetry:
		lane.postpone(next, taskClaim, to.Time)
	case to.State == jobqueue.Ready:
		lane.schedule(next, taskClaim, to.Time)
	case to.State == jobqueue.Finished:
		lane.schedule(next, taskDeleteFinished, to.Time.Add(r.options.EndedRetention))
	case to.State == jobqueue.Dead:
		lane.schedule(next, taskDeleteDead, to.Time.Add(r.options.EndedRetention))
	case to.State != jobqueue.Running:
	case !isAcknowledged:
		lane.schedule(next, taskStallCheck, to.Time)
	case current.kind == taskHeartbeat:
		lane.schedule(next, current.endKind, now.Add(r.options.JobDuration/2))
	case w.random.Float64() < stallFraction:
		lane.schedule(next, taskStallCheck, to.Time)
		// The worker resumes while another may be running the job.
		lane.schedule(next, taskLateComplete, to.Time.Add(r.options.JobDuration/2))
	default:
		next.endKind = taskComplete
		if change.maxAttempts == 1 || change.attempt == 1 && w.random.Float64() < retryFraction {
			next.endKind = taskRetry
		}
		lane.schedule(next, taskHeartbeat, now.Add(r.options.JobDuration/2))
	}
}

// scheduleRecovery adds the task that follows one that changed nothing. cause is nil if the commit
// was abandoned.
func (r *jobQueueRun) scheduleRecovery(lane *jobQueueLane, current task, cause error, now time.Time) {
	switch current.kind {
	case taskClaim, taskDeleteFinished, taskDeleteDead:
		lane.postpone(current, current.kind, now.Add(r.options.JobDuration))
	case taskStallCheck:
		if !errors.Is(cause, jobqueue.ErrEmpty) {
			lane.schedule(current, taskStallCheck, now)
		}
	case taskHeartbeat, taskComplete, taskRetry, taskLateComplete:
		if !errors.Is(cause, jobqueue.ErrLeaseLost) {
			lane.schedule(current, taskStallCheck, time.Unix(0, current.time))
		}
	}
}
