package eventloop

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// controllerTest runs a paceController in virtual time.
type controllerTest struct {
	paceController
	now     time.Time
	senders [20]senderLoad
}

func newControllerTest(utilization float64) *controllerTest {
	c := &controllerTest{now: clockOrigin}
	c.pressure.nextSampleAt.Store(math.MaxInt64)
	c.pressure.recordSample(utilization)
	return c
}

// run returns the fraction of duration in which the ticks have had an interval. Each sender makes 4
// requests per millisecond with one, and withoutInterval requests otherwise.
func (c *controllerTest) run(duration time.Duration, withoutInterval int) float64 {
	intervalTime := time.Duration(0)
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(time.Millisecond) {
		count := withoutInterval
		if c.update(c.now).interval > 0 {
			count, intervalTime = 4, intervalTime+time.Millisecond
		}
		for index := range c.senders {
			c.recordRequests(&c.senders[index], count)
		}
	}
	return intervalTime.Seconds() / duration.Seconds()
}

const (
	trialPeriod = slotsPerTrial * trialSlot
	// trialShare is the fraction of the time that a trial spends at the pace that it has not selected.
	trialShare = 2.0 / slotsPerTrial
)

func TestIntervalIsUsedOnlyWhileItKeepsTheRate(t *testing.T) {
	c := newControllerTest(0)
	for range 2 {
		c.run(5*trialPeriod, 4)
		require.InDelta(t, 1-trialShare, c.run(5*trialPeriod, 4), 0.01)
		c.run(5*trialPeriod, 5)
		require.InDelta(t, trialShare, c.run(5*trialPeriod, 5), 0.01)
	}
}

func TestOneTrialDoesNotEndTheInterval(t *testing.T) {
	c := newControllerTest(0)
	c.run(5*trialPeriod, 4)
	c.run(trialPeriod, 400)
	require.InDelta(t, 1-trialShare, c.run(5*trialPeriod, 4), 0.01)
}

func TestBusyNodeMakesNoTrial(t *testing.T) {
	c := newControllerTest(maxTrialUtilization + 0.1)
	c.run(trialPeriod, 5)
	require.InDelta(t, 1, c.run(5*trialPeriod, 5), 1e-9)
}
