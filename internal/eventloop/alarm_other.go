//go:build !linux

package eventloop

// NewPreciseTimer returns a timer of the Go runtime, since this system has no timerfd.
func NewPreciseTimer(callback func()) Timer { return newRuntimeTimer(callback) }
