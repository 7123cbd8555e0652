package jobqueue

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

// A claim can commit after its WaitAndClaim has stopped waiting for the outcome. Another call then returns its
// jobs, which would otherwise wait for RequeueStalled and lose an attempt.

// abortRepeatDelay separates the calls of Abort while the primary of a claim is unavailable.
const abortRepeatDelay = 500 * time.Millisecond

// workerGroup identifies the calls of WaitAndClaim that may return each other's jobs.
type workerGroup struct {
	client claimClient
	tenant string
}

// lateClaimTable holds the leased jobs that no call has returned.
type lateClaimTable struct {
	mutex         sync.Mutex
	jobsByGroup   map[workerGroup][]ClaimedJob // No value is empty.
	generation    context.Context              // Ends at the next addJobs.
	endGeneration context.CancelFunc
}

func newLateClaimTable() *lateClaimTable {
	t := &lateClaimTable{jobsByGroup: map[workerGroup][]ClaimedJob{}}
	t.generation, t.endGeneration = context.WithCancel(context.Background())
	return t
}

// settleClaim aborts the transaction id, or adds claimed if it has committed. It gives up when the client is closed.
func (t *lateClaimTable) settleClaim(group workerGroup, id primakv.TxnID, claimed []ClaimedJob) {
	for ; ; time.Sleep(abortRepeatDelay) {
		_, err := group.client.Abort(context.Background(), id)
		if errors.Is(err, primakv.ErrTxnCommitted) {
			t.addJobs(group, claimed)
			return
		}
		if !errors.Is(err, primakv.ErrUnavailable) && !errors.Is(err, primakv.ErrOverloaded) {
			return
		}
	}
}

func (t *lateClaimTable) addJobs(group workerGroup, claimed []ClaimedJob) {
	if len(claimed) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.jobsByGroup[group] = append(t.jobsByGroup[group], claimed...)
	t.endGeneration()
	t.generation, t.endGeneration = context.WithCancel(context.Background())
}

// takeJobs removes and returns at most limit jobs of group.
func (t *lateClaimTable) takeJobs(group workerGroup, limit int) []ClaimedJob {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	jobs := t.jobsByGroup[group]
	if len(jobs) <= limit {
		delete(t.jobsByGroup, group)
		return jobs
	}
	t.jobsByGroup[group] = jobs[limit:]
	return slices.Clone(jobs[:limit])
}

// afterAddition calls callback once any group has got more jobs, unless unsubscribe is called first.
func (t *lateClaimTable) afterAddition(callback func()) (unsubscribe func() bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return context.AfterFunc(t.generation, callback)
}

func (t *lateClaimTable) hasJobs(group workerGroup) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.jobsByGroup[group]) > 0
}
