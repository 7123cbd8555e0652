package eventloop

import "time"

// Timer calls a function once after each Reset, unless another Reset or Stop comes first.
type Timer interface {
	Reset(delay time.Duration)
	// Stop releases the timer, which must not be used again.
	Stop()
}

// runtimeTimer is a Timer of the Go runtime. An idle process rounds its delay up to 1 ms, and wakes
// three threads when it expires.
type runtimeTimer struct{ timer *time.Timer }

func newRuntimeTimer(callback func()) Timer {
	timer := time.AfterFunc(time.Hour, callback)
	timer.Stop()
	return runtimeTimer{timer}
}

func (t runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }

func (t runtimeTimer) Stop() { t.timer.Stop() }
