//go:build !linux

package server

// newUtilizationMeter measures nothing, since the ticks have no interval on this system.
func newUtilizationMeter() func() float64 { return func() float64 { return 0 } }
