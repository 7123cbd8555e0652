package eventloop

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minSleepDuration is about the cost of waking from a timer. A shorter sleep is skipped.
	minSleepDuration = 50 * time.Microsecond
	// maxTickInput is the number of bytes after which the Runners handle the input so far, before
	// further sockets are read.
	maxTickInput = 1 << 20
	// never is a delay that does not elapse.
	never = 1000 * time.Hour
)

// Ticker runs the Sockets and the Runners of one node in ticks. A tick reads each socket that has
// input, runs the batch of each Runner that has work, and then releases their output together: one
// sync of the log, and one write for each peer. See journal/tick.md.
//
// One goroutine at a time, the poller, waits for the next tick. It gives up that role and runs the
// tick itself. If it is not back after pace.overlapDelay, a second goroutine takes the role, starts
// the next tick and shares the remaining tasks. So a node uses as many threads as its load needs.
// A long or blocked task delays the others only by that delay: the oracle keeps answering, and no
// other connection falls silent, which its peer would take for a dead one. In a nearly idle process,
// the Go runtime may notice the end of that delay only with its next timer.
type Ticker struct {
	poller       *poller
	overlapTimer Timer
	goroutines   workerPool
	readerCount  atomic.Int32 // The Sockets that a tick is reading.
	holderCount  atomic.Int32 // The goroutines that hold back the output of a batch.

	mutex     sync.Mutex // Guards the remaining fields. Only the poller uses nextTickAt.
	observers Observers  // Of all Runners.
	sockets   map[int32]*Socket
	readers   taskQueue[*Socket]
	runners   taskQueue[*Runner] // The Ticker has their right to run batches.
	// inputSize is the number of bytes read since dueRunnerCount was set.
	inputSize int
	// dueRunnerCount is the number of runners that precede readers.
	dueRunnerCount int
	selectPace     func(now time.Time) pace // It is controller.update, except in tests.
	controller     paceController
	interval       time.Duration
	nextTickAt     time.Duration
	pollerState    pollerState
	isStopping     bool
}

// pollerState tells what a new task needs in order to run.
type pollerState int

const (
	pollerAbsent  pollerState = iota // Invariant: overlapTimer is started, or its callback runs.
	pollerBusy                       // It looks for tasks before it waits for an event.
	pollerWaiting                    // A new task must interrupt it.
	pollerStopped
)

// StartTicker starts a Ticker that runs until Stop. measureUtilization returns the busy fraction of
// the available CPU time since its previous call, or 0 if that is unknown. It may block.
func StartTicker(measureUtilization func() float64) (*Ticker, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create the poller of the event loops: %w", err)
	}
	t := &Ticker{
		poller: poller, goroutines: workerPool{tasks: make(chan func())},
		sockets: map[int32]*Socket{}, pollerState: pollerBusy,
	}
	t.controller.pressure.measureUtilization = measureUtilization
	t.selectPace = t.controller.update
	t.overlapTimer = NewPreciseTimer(func() {
		if t.tryBecomePoller() {
			t.goroutines.start(t.runTicks)
		}
	})
	t.goroutines.start(t.runTicks)
	return t, nil
}

// Stop ends the ticks once all Sockets are closed. It does not wait, because a storage failure may
// have blocked a batch forever. A Runner that is not stopped continues on its own goroutine.
func (t *Ticker) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopping = true
	t.wakePoller()
}

// StartRunner starts a loop whose batches run within the ticks. All Runners of a Ticker must have
// the same observers.
func (t *Ticker) StartRunner(observers ...BatchObserver) *Runner {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.observers = observers
	return startRunner(t, NewPreciseTimer, observers)
}

// GetInterval returns the minimum time between the starts of the latest tick and the next.
func (t *Ticker) GetInterval() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.interval
}

// isReading reports whether a tick is reading, and so may add to a batch that it runs afterward.
func (t *Ticker) isReading() bool { return t.readerCount.Load() > 0 }

// trySchedule takes the right to run the batches of r, unless the Ticker has stopped.
func (t *Ticker) trySchedule(r *Runner) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pollerState == pollerStopped {
		return false
	}
	t.runners.push(r)
	t.wakePoller()
	return true
}

// wakePoller requires t.mutex.
func (t *Ticker) wakePoller() {
	if t.pollerState == pollerWaiting {
		t.pollerState = pollerBusy
		t.poller.interrupt()
	}
}

// tryBecomePoller stops overlapTimer, and so releases the output that other goroutines hold back.
func (t *Ticker) tryBecomePoller() bool {
	t.mutex.Lock()
	if t.pollerState != pollerAbsent {
		t.mutex.Unlock()
		return false
	}
	t.pollerState = pollerBusy
	t.overlapTimer.Reset(never)
	observers := t.observers
	t.mutex.Unlock()
	if t.holderCount.Load() > 0 {
		observers.BeginBatch()
		observers.EndBatch()
	}
	return true
}

// runTicks is called by the poller. It returns once another goroutine has that role, or after Stop.
func (t *Ticker) runTicks() {
	for t.waitForTick() {
		t.beginTick()
		t.runTasks()
		if !t.tryBecomePoller() {
			return
		}
	}
	t.overlapTimer.Stop()
	t.poller.close()
	close(t.goroutines.tasks)
}

// waitForTick returns once the interval has elapsed and there is work, or false if the Ticker stops.
func (t *Ticker) waitForTick() bool {
	if delay := t.nextTickAt - time.Since(clockOrigin); delay >= minSleepDuration {
		t.poller.sleep(delay)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.readers.getLength()+t.runners.getLength() > 0:
		t.poller.collectEvents()
		return true
	case t.isStopping && len(t.sockets) == 0:
		t.pollerState = pollerStopped
		return false
	}
	t.pollerState = pollerWaiting
	t.mutex.Unlock()
	t.poller.waitForEvents()
	t.mutex.Lock()
	t.pollerState = pollerBusy
	return true
}

// beginTick queues the sockets that have input, and gives up the role of the poller.
func (t *Ticker) beginTick() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, event := range t.poller.events {
		if socket := t.sockets[event.descriptor]; socket != nil {
			socket.handleEvent(event)
		}
	}
	now := time.Now()
	pace := t.selectPace(now)
	t.interval = pace.interval
	t.nextTickAt = now.Sub(clockOrigin) + pace.interval
	if pace.overlapDelay == 0 {
		t.goroutines.start(t.runTicks)
	} else {
		t.pollerState = pollerAbsent
		t.overlapTimer.Reset(pace.overlapDelay)
	}
}

// runTasks returns once no task is queued.
func (t *Ticker) runTasks() {
	var held Observers // Those whose batch has begun.
	releaseOutput := func() {
		if held != nil {
			t.holderCount.Add(-1)
			held.EndBatch()
			held = nil
		}
	}
	defer releaseOutput()
	for {
		reader, runner, isTimed := t.takeTask()
		if !isTimed {
			releaseOutput() // The next task may block, and nothing else would release it.
		}
		switch {
		case reader != nil:
			t.readerCount.Add(1)
			reader.resumeReader()
			t.readerCount.Add(-1)
		case runner != nil:
			if held == nil && runner.observers != nil {
				held = runner.observers
				t.holderCount.Add(1)
				held.BeginBatch()
			}
			runner.runTickedBatch()
		default:
			return
		}
	}
}

// takeTask returns a reader, a runner or neither, and whether overlapTimer is started.
func (t *Ticker) takeTask() (reader *Socket, runner *Runner, isTimed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.dueRunnerCount == 0 && (t.inputSize >= maxTickInput || t.readers.getLength() == 0) {
		t.inputSize, t.dueRunnerCount = 0, t.runners.getLength()
	}
	switch {
	case t.dueRunnerCount > 0:
		t.dueRunnerCount--
		runner = t.runners.pop()
	case t.readers.getLength() > 0:
		reader = t.readers.pop()
	}
	return reader, runner, t.pollerState == pollerAbsent
}

// taskQueue is a FIFO queue that reuses its memory.
type taskQueue[T any] struct {
	tasks      []T
	takenCount int
}

func (q *taskQueue[T]) getLength() int { return len(q.tasks) - q.takenCount }

func (q *taskQueue[T]) push(task T) { q.tasks = append(q.tasks, task) }

func (q *taskQueue[T]) pop() T {
	task := q.tasks[q.takenCount]
	q.takenCount++
	if 2*q.takenCount >= len(q.tasks) {
		q.tasks, q.takenCount = slices.Delete(q.tasks, 0, q.takenCount), 0
	}
	return task
}
