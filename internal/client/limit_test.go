package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	fastSample = latencySample{roundTrip: time.Millisecond, longest: 5 * time.Millisecond}
	slowSample = latencySample{roundTrip: time.Millisecond, longest: time.Second}
)

// runInterval ends an interval in which all slots were taken.
func (l *limitController) runInterval(fastCount, slowCount int) {
	for range fastCount {
		l.recordSample(fastSample)
	}
	for range slowCount {
		l.recordSample(slowSample)
	}
	l.adjust(l.limit, admissionInterval)
}

func TestLimitFollowsLatency(t *testing.T) {
	l := newLimitController(clientPolicy)
	for range 10 {
		l.runInterval(l.limit, 1)
	}
	require.Greater(t, l.limit, 8*clientPolicy.minLimit)
	for range 100 {
		l.runInterval(1, 2)
	}
	require.Equal(t, clientPolicy.minLimit, l.limit)
}

func TestLimitGrowsOnlyLinearlyDuringAStall(t *testing.T) {
	l := newLimitController(clientPolicy)
	for range 3 * blockedGrowthIntervals {
		l.runInterval(0, 0)
	}
	require.Equal(t, 4*clientPolicy.minLimit, l.limit)
}

func TestStallBarelyChangesThePredictedWait(t *testing.T) {
	const rate = 100_000
	l := newLimitController(clientPolicy)
	for range 50 {
		l.runInterval(int(rate*admissionInterval/time.Second), 0)
	}
	require.InEpsilon(t, time.Second, l.predictWait(rate), 0.01)
	for range time.Second / admissionInterval {
		l.runInterval(0, 0)
	}
	require.Less(t, l.predictWait(rate), 1500*time.Millisecond)
}
