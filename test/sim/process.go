package sim

import (
	"container/list"
	"math/rand/v2"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
)

const maxClockRate = 1.1

// process is one incarnation of a node or client: an eventloop.Loop with its own clock, which can
// be paused or killed.
type process struct {
	*clock
	scheduler *eventloop.Scheduler
	parent    *process // Not nil for one of a node's loops, which also stops while its parent does.
	isDead    bool
	isPaused  bool
	backlog   []func()  // The callbacks that became due during a pause.
	timers    list.List // Of each pending timer.
	// blockedTime is the time for which the current work of Go has waited for the disk.
	blockedTime time.Duration
}

type timer struct {
	deadline time.Duration
	callback func()
}

type clock struct {
	clockOffset time.Duration
	clockRate   float64
}

func newProcess(scheduler *eventloop.Scheduler) *process {
	random := scheduler.Rand()
	return &process{scheduler: scheduler, clock: &clock{drawDuration(random, time.Hour), maxClockRate - random.Float64()/5}}
}

// newLoop returns a loop of p that can be paused while the others run.
func (p *process) newLoop() *process {
	return &process{scheduler: p.scheduler, clock: p.clock, parent: p}
}

// drawDuration returns a uniform duration in [0, limit].
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

func (p *process) Now() time.Duration {
	return p.clockOffset + time.Duration(float64(p.scheduler.Now())*p.clockRate)
}

func (p *process) Rand() *rand.Rand         { return p.scheduler.Rand() }
func (p *process) Post(callback func())     { p.schedule(0, callback) }
func (p *process) Dispatch(callback func()) { p.Post(callback) }

func (p *process) Defer(callback func()) { p.schedule(0, callback) }

func (p *process) After(delay time.Duration, callback func()) {
	// The extra microsecond covers rounding, so that Now has advanced by at least delay.
	p.schedule(time.Duration(float64(delay)/p.clockRate)+time.Microsecond, callback)
}

func (p *process) Go(work, done func()) {
	p.schedule(drawDuration(p.Rand(), 5*time.Millisecond), func() {
		p.blockedTime = 0
		work()
		p.schedule(p.blockedTime+drawDuration(p.Rand(), 5*time.Millisecond), done)
	})
}

// schedule runs callback after delay in true time, unless the process is dead by then.
func (p *process) schedule(delay time.Duration, callback func()) {
	element := p.timers.PushBack(timer{p.scheduler.Now() + delay, callback})
	p.scheduler.After(delay, func() {
		p.timers.Remove(element)
		p.run(callback)
	})
}

// moveTo continues the process on scheduler. The former one must never advance again.
func (p *process) moveTo(scheduler *eventloop.Scheduler) {
	stoppedAt := p.scheduler.Now()
	p.scheduler = scheduler
	for range p.timers.Len() {
		pending := p.timers.Remove(p.timers.Front()).(timer)
		p.schedule(pending.deadline-stoppedAt, pending.callback)
	}
}

func (p *process) run(callback func()) {
	switch {
	case p.isDead:
	case p.isPaused:
		p.backlog = append(p.backlog, callback)
	case p.parent != nil:
		p.parent.run(callback)
	default:
		callback()
	}
}

func (p *process) resume() {
	backlog := p.backlog
	p.isPaused, p.backlog = false, nil
	for _, callback := range backlog {
		p.run(callback)
	}
}
