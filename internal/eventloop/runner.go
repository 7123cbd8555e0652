package eventloop

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Runner is a Loop on one goroutine, in real time.
type Runner struct {
	mutex   sync.Mutex
	posted  []func() // Guarded by mutex.
	stopped bool     // Guarded by mutex.

	wakeup     chan struct{}
	goroutines sync.WaitGroup

	origin   time.Time
	now      time.Duration // Sampled once per batch.
	random   *rand.Rand
	timers   timerQueue
	deferred []func()
}

// StartRunner starts a loop that runs until Stop.
func StartRunner() *Runner {
	r := &Runner{
		wakeup: make(chan struct{}, 1),
		origin: time.Now(),
		random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	r.goroutines.Go(r.run)
	return r
}

// Stop discards the pending callbacks and waits for the running batch and for work started by Go.
func (r *Runner) Stop() {
	r.mutex.Lock()
	r.stopped = true
	r.mutex.Unlock()
	r.wake()
	r.goroutines.Wait()
}

// Now implements Loop.
func (r *Runner) Now() time.Duration { return r.now }

// Rand implements Loop.
func (r *Runner) Rand() *rand.Rand { return r.random }

// Post implements Loop.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	wasIdle := len(r.posted) == 0
	if !r.stopped {
		r.posted = append(r.posted, callback)
	}
	r.mutex.Unlock()
	if wasIdle {
		r.wake()
	}
}

// Defer implements Loop.
func (r *Runner) Defer(callback func()) { r.deferred = append(r.deferred, callback) }

// After implements Loop.
func (r *Runner) After(delay time.Duration, callback func()) { r.timers.add(r.now+delay, callback) }

// Go implements Loop.
func (r *Runner) Go(work, done func()) {
	r.goroutines.Go(func() {
		work()
		r.Post(done)
	})
}

func (r *Runner) wake() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

func (r *Runner) run() {
	alarm := time.AfterFunc(time.Hour, r.wake)
	defer alarm.Stop()
	var batch []func()
	var alarmDeadline time.Duration
	for range r.wakeup {
		r.mutex.Lock()
		batch, r.posted = r.posted, batch[:0]
		stopped := r.stopped
		r.mutex.Unlock()
		if stopped {
			return
		}
		r.runBatch(batch)
		clear(batch)
		if timers := r.timers.timers; len(timers) > 0 && (timers[0].deadline != alarmDeadline || alarmDeadline <= r.now) {
			alarmDeadline = timers[0].deadline
			alarm.Reset(alarmDeadline - time.Since(r.origin))
		}
	}
}

// runBatch runs messages before timers, so that a stalled loop does not time out on a message
// that has already arrived.
func (r *Runner) runBatch(batch []func()) {
	r.now = time.Since(r.origin)
	for _, callback := range batch {
		callback()
	}
	for due, ok := r.timers.popDue(r.now); ok; due, ok = r.timers.popDue(r.now) {
		due.callback()
	}
	// A deferred callback may defer more.
	for index := 0; index < len(r.deferred); index++ {
		r.deferred[index]()
	}
	clear(r.deferred)
	r.deferred = r.deferred[:0]
}
