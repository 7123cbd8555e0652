package sim

import (
	"math/rand/v2"
	"time"

	"github.com/primakv/primakv/internal/eventloop"
)

// process is one incarnation of a node or client: an eventloop.Loop with its own clock, which can
// be paused or killed.
type process struct {
	scheduler *eventloop.Scheduler
	isDead    bool
	isPaused  bool
	backlog   []func() // The callbacks that became due during a pause.

	clockOffset time.Duration
	clockRate   float64
}

func newProcess(scheduler *eventloop.Scheduler) *process {
	random := scheduler.Rand()
	return &process{scheduler: scheduler, clockOffset: drawDuration(random, time.Hour), clockRate: 0.9 + random.Float64()/5}
}

// drawDuration returns a uniform duration in [0, limit].
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

func (p *process) Now() time.Duration {
	return p.clockOffset + time.Duration(float64(p.scheduler.Now())*p.clockRate)
}

func (p *process) Rand() *rand.Rand      { return p.scheduler.Rand() }
func (p *process) Post(callback func())  { p.schedule(0, callback) }
func (p *process) Defer(callback func()) { p.schedule(0, callback) }

func (p *process) After(delay time.Duration, callback func()) {
	// The extra microsecond covers rounding, so that Now has advanced by at least delay.
	p.schedule(time.Duration(float64(delay)/p.clockRate)+time.Microsecond, callback)
}

func (p *process) Go(work, done func()) {
	p.schedule(drawDuration(p.Rand(), 5*time.Millisecond), func() {
		work()
		p.schedule(drawDuration(p.Rand(), 5*time.Millisecond), done)
	})
}

// schedule runs callback after delay in true time, unless the process is dead by then.
func (p *process) schedule(delay time.Duration, callback func()) {
	p.scheduler.After(delay, func() { p.run(callback) })
}

func (p *process) run(callback func()) {
	switch {
	case p.isDead:
	case p.isPaused:
		p.backlog = append(p.backlog, callback)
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
