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
	mutex          sync.Mutex
	batchesByGroup map[workerGroup][][]ClaimedJob // No value and no batch is empty.
	generation     context.Context                // Ends at the next addJobs.
	endGeneration  context.CancelFunc
}

func newLateClaimTable() *lateClaimTable {
	t := &lateClaimTable{batchesByGroup: map[workerGroup][][]ClaimedJob{}}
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
	t.batchesByGroup[group] = append(t.batchesByGroup[group], slices.Clone(claimed))
	t.endGeneration()
	t.generation, t.endGeneration = context.WithCancel(context.Background())
}

// takeJobs removes and returns at most limit jobs of one batch of group. Two batches together could exceed the size limit of one.
func (t *lateClaimTable) takeJobs(group workerGroup, limit int) []ClaimedJob {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batches := t.batchesByGroup[group]
	if len(batches) == 0 {
		return nil
	}
	jobs := batches[0]
	if len(jobs) > limit {
		batches[0] = jobs[limit:]
		return slices.Clone(jobs[:limit])
	}
	if t.batchesByGroup[group] = slices.Delete(batches, 0, 1); len(batches) == 1 {
		delete(t.batchesByGroup, group)
	}
	return jobs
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
	return len(t.batchesByGroup[group]) > 0
}
