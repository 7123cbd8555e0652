package eventloop

import (
	"math/rand/v2"
	"time"
)

// Scheduler is a Loop in virtual time, for tests and the simulator. Callbacks run only inside
// Advance, in an order that depends on the seed alone. It is not safe for concurrent use.
type Scheduler struct {
	now    time.Duration
	random *rand.Rand
	timers timerQueue
}

// NewScheduler returns a scheduler at time 0.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{random: rand.New(rand.NewPCG(seed, 0))}
}

// Advance runs the callbacks that are due within duration. Advance(0) runs those that are due now.
func (s *Scheduler) Advance(duration time.Duration) {
	s.AdvanceUntil(duration, func() bool { return false })
}

// AdvanceUntil is Advance, but stops and returns true after the first callback that leaves condition true.
func (s *Scheduler) AdvanceUntil(duration time.Duration, condition func() bool) bool {
	end := s.now + duration
	for due, ok := s.timers.popDue(end); ok; due, ok = s.timers.popDue(end) {
		s.now = max(s.now, due.deadline)
		if due.callback(); condition() {
			return true
		}
	}
	s.now = end
	return false
}

// Now implements Loop.
func (s *Scheduler) Now() time.Duration { return s.now }

// Rand implements Loop.
func (s *Scheduler) Rand() *rand.Rand { return s.random }

// Post implements Loop.
func (s *Scheduler) Post(callback func()) { s.After(0, callback) }

// Dispatch implements Loop.
func (s *Scheduler) Dispatch(callback func()) { s.Post(callback) }

// Defer implements Loop.
func (s *Scheduler) Defer(callback func()) { s.After(0, callback) }

// After implements Loop.
func (s *Scheduler) After(delay time.Duration, callback func()) { s.timers.add(s.now+delay, callback) }

// Go implements Loop.
func (s *Scheduler) Go(work, done func()) {
	s.Post(func() {
		work()
		s.Post(done)
	})
}
