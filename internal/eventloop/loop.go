// Package eventloop is the execution model of all protocol logic: callbacks that run one at a time
// and take their time and randomness from a Loop. Runner executes them in real time, and Scheduler
// in deterministic virtual time.
package eventloop

import (
	"math/rand/v2"
	"time"
)

// Loop runs callbacks one at a time. Post and Dispatch may be called from any goroutine, and the
// other methods only from a callback of the same loop.
type Loop interface {
	// Now returns the monotonic time since an arbitrary origin.
	Now() time.Duration
	// Rand returns the loop's source of randomness.
	Rand() *rand.Rand
	// Post runs callback after the callbacks that were posted earlier.
	Post(callback func())
	// Dispatch is like Post, but an idle loop may run a batch on the calling goroutine, which saves
	// a thread wake-up. The caller must hold no lock that a callback takes.
	Dispatch(callback func())
	// Defer runs callback after the current batch of callbacks, so that it can combine their work.
	Defer(callback func())
	// After runs callback once delay has elapsed. A timer cannot be cancelled.
	After(delay time.Duration, callback func())
	// Go runs work, which may block, outside the loop, and then done on the loop.
	Go(work, done func())
}
