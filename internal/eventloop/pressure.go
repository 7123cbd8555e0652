package eventloop

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// pressureWindow is the minimum time between two samples. The kernel counts idle time in 10 ms.
	pressureWindow = 200 * time.Millisecond
	// The pressure rises by one level above highUtilization, and falls by one below lowUtilization.
	// It thereby settles where the ticks leave the processors just enough idle time.
	highUtilization = 0.9
	lowUtilization  = 0.8
	maxPressure     = 8
)

// pressureGauge grades a shortage of CPU time, whether this process or another one causes it.
type pressureGauge struct {
	measureUtilization func() float64
	level              atomic.Int32
	utilization        atomic.Uint64 // The bits of the latest sample.
	nextSampleAt       atomic.Int64  // A time.Duration. It is the maximum while a sample is taken.
}

// getLevel returns a level from 0 to maxPressure, and starts the next sample if that is due. It does
// not block. One goroutine at a time may call it.
func (g *pressureGauge) getLevel() int {
	if time.Since(clockOrigin) >= time.Duration(g.nextSampleAt.Load()) {
		g.nextSampleAt.Store(math.MaxInt64)
		go func() {
			g.recordSample(g.measureUtilization())
			g.nextSampleAt.Store(int64(time.Since(clockOrigin) + pressureWindow))
		}()
	}
	return int(g.level.Load())
}

func (g *pressureGauge) getUtilization() float64 { return math.Float64frombits(g.utilization.Load()) }

func (g *pressureGauge) recordSample(utilization float64) {
	g.utilization.Store(math.Float64bits(utilization))
	switch level := g.level.Load(); {
	case utilization > highUtilization:
		g.level.Store(min(level+1, maxPressure))
	case utilization < lowUtilization:
		g.level.Store(max(level-1, 0))
	}
}
