package jobqueue

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/primakv/primakv"
)

// taskWaitTimeout bounds an operation's wait for a task. A task retries throughout an outage, and under
// load it may itself wait for the admission slot of the operation's transaction.
const taskWaitTimeout = time.Second

var errTaskPending = fmt.Errorf("%w: not finished yet", primakv.ErrUnavailable)

type taskKind int

const (
	loadTask taskKind = iota
	probeTask
	storeCountTask
	migrationTask
	claimMigrationTask
	discoveryTask
)

// taskKey includes the client, so that closing one client fails no call of another.
type taskKey struct {
	client *primakv.Client
	kind   taskKind
	tenant string
}

// task runs transactions of its own for several operations, and outlives them. It ends when its client is closed.
type task struct {
	startedAt time.Time
	ended     chan struct{}
	err       error // Valid once ended is closed.
}

// taskTable maps a taskKey to its running *task.
type taskTable struct{ running sync.Map }

// start calls run in a new goroutine, unless the task of key is running.
func (t *taskTable) start(key taskKey, run func(context.Context) error) *task {
	stored, isRunning := t.running.LoadOrStore(key, &task{startedAt: time.Now(), ended: make(chan struct{})})
	started := stored.(*task)
	if !isRunning {
		go func() {
			started.err = run(context.Background())
			t.running.Delete(key)
			close(started.ended)
		}()
	}
	return started
}

// wait returns the task's error, or errTaskPending at deadline.
func (t *task) wait(ctx context.Context, deadline time.Time) error {
	select {
	case <-t.ended:
		return t.err
	case <-time.After(time.Until(deadline)):
		return errTaskPending
	case <-ctx.Done():
		return ctx.Err()
	}
}
