package jobqueue

import (
	"sync"
	"sync/atomic"
	"time"
)

// readReuseDuration is how long after its end an attempt stands for later ones. It limits their rate.
const readReuseDuration = time.Second

// sharedRead is a repeatable background read, of which one attempt runs at a time. The zero value has not started.
type sharedRead struct {
	mutex   sync.Mutex
	latest  *readAttempt
	endedAt time.Time // Zero while latest runs.
}

type readAttempt struct {
	taskAttempt
	hasSucceeded atomic.Bool
	err          error // Valid once ended is closed.
}

// start returns the attempt that runs or has just ended, or else calls read in a new goroutine.
func (s *sharedRead) start(read func() error) *readAttempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest != nil && (s.endedAt.IsZero() || time.Since(s.endedAt) < readReuseDuration) {
		return s.latest
	}
	attempt := &readAttempt{taskAttempt: taskAttempt{time.Now(), make(chan struct{})}}
	s.latest, s.endedAt = attempt, time.Time{}
	go func() {
		defer close(attempt.ended)
		attempt.err = read()
		attempt.hasSucceeded.Store(attempt.err == nil)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.endedAt = time.Now()
	}()
	return attempt
}

// hasSucceededWithin reports whether the latest attempt has succeeded, and started less than maxAge ago.
func (s *sharedRead) hasSucceededWithin(maxAge time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest != nil && s.latest.hasSucceeded.Load() && time.Since(s.latest.startedAt) < maxAge
}

// isUnanswered reports whether the latest attempt runs or has failed.
func (s *sharedRead) isUnanswered() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest != nil && !s.latest.hasSucceeded.Load()
}
