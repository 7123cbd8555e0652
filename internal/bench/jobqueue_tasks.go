package bench

import (
	"sync"
	"time"

	"github.com/primakv/primakv/jobqueue"
)

// taskKind is what a worker of the job queue does next.
type taskKind uint8

// The kinds, in order of priority. An enqueue is what remains when no task is due, so the jobs in
// progress are bounded by the rate times their life span.
const (
	taskHeartbeat taskKind = iota
	taskComplete
	taskRetry
	taskLateComplete // A stalled worker resumes after its lease has expired.
	taskStallCheck
	taskDeleteFinished
	taskDeleteDead
	taskPoll
	taskClaim
	taskEnqueue
)

// task holds no pointer, so the millions that wait cost the garbage collector nothing.
type task struct {
	dueAt     int64 // Unix nanoseconds, like time.
	time      int64 // The time of the job's index entry, or for taskPoll the latest ready time.
	jobID     jobqueue.ID
	held      heldAttempt
	tenant    int32
	partition int32
	kind      taskKind
	endKind   taskKind // The task that follows a taskHeartbeat.
	// readsRecords selects the operation that reads the job's records, instead of the conditional one.
	readsRecords bool
	isRetry      bool // The previous transaction of this task has failed.
}

// heldAttempt is what a worker keeps of its claim. The payload is a function of the job ID.
type heldAttempt struct {
	readyAt, deadline    int64 // Unix nanoseconds. A deadline of 0 means none.
	token                uint64
	attempt, maxAttempts uint32
	uncountedClaims      uint32
}

func newHeldAttempt(job jobqueue.Job, lease jobqueue.Lease) heldAttempt {
	held := heldAttempt{readyAt: job.ReadyAt.UnixNano(), token: lease.Token, attempt: job.Attempt, maxAttempts: job.MaxAttempts}
	held.uncountedClaims = lease.Attempt - job.Attempt
	if !job.Deadline.IsZero() {
		held.deadline = job.Deadline.UnixNano()
	}
	return held
}

// getClaimedJob returns the records that the worker of t holds.
func (t *task) getClaimedJob(tenant string) jobqueue.ClaimedJob {
	job := jobqueue.Job{
		ID: t.jobID, Tenant: tenant, Payload: getPayload(t.jobID), ReadyAt: time.Unix(0, t.held.readyAt),
		MaxAttempts: t.held.maxAttempts, State: jobqueue.Running, Attempt: t.held.attempt, UncountedClaims: t.held.uncountedClaims,
	}
	if t.held.deadline != 0 {
		job.Deadline = time.Unix(0, t.held.deadline)
	}
	lease := jobqueue.Lease{JobID: t.jobID, Tenant: tenant, Attempt: job.Attempt + job.UncountedClaims, Expiry: time.Unix(0, t.time), Token: t.held.token}
	return jobqueue.ClaimedJob{Job: job, Lease: lease}
}

// taskQueue is a FIFO of tasks with about equal delays, and so in about the order of dueAt.
type taskQueue []task

// jobQueueStripe is one of the independent parts of a generator's state. A task and its successors
// stay in one stripe.
type jobQueueStripe struct {
	mutex sync.Mutex
	// queues holds per kind the tasks with the usual delay, and those that are repeated or postponed.
	queues [taskEnqueue]struct{ regular, postponed taskQueue }
	ledger indexDigests
	// residentSamples holds the latest committed rewrites of resident keys, at rewriteCount modulo
	// its length.
	residentSamples [256]residentVersion
	rewriteCount    int
}

// takeTask removes and returns the most urgent due task.
func (l *jobQueueStripe) takeTask(now time.Time) task {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	nowNanoseconds := now.UnixNano()
	for kind := range l.queues {
		for _, queue := range [...]*taskQueue{&l.queues[kind].postponed, &l.queues[kind].regular} {
			if len(*queue) > 0 && (*queue)[0].dueAt <= nowNanoseconds {
				next := (*queue)[0]
				*queue = (*queue)[1:]
				return next
			}
		}
	}
	return task{kind: taskEnqueue}
}

// schedule adds next with the usual delay of its kind. The caller holds the mutex.
func (l *jobQueueStripe) schedule(next task, kind taskKind, dueAt time.Time) {
	next.kind, next.dueAt = kind, dueAt.UnixNano()
	l.queues[kind].regular = append(l.queues[kind].regular, next)
}

// postpone adds next with another delay than the usual one. The caller holds the mutex.
func (l *jobQueueStripe) postpone(next task, kind taskKind, dueAt time.Time) {
	next.kind, next.dueAt = kind, dueAt.UnixNano()
	l.queues[kind].postponed = append(l.queues[kind].postponed, next)
}
