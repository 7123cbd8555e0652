package loadcontrol

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
)

type testClientWindow struct {
	*ClientWindow
	scheduler *eventloop.Scheduler
}

// startClientWindow returns the window of one of clientCount equal clients of 4 nodes, with 10,000 steps in flight.
func startClientWindow(clientCount uint64) testClientWindow {
	scheduler := eventloop.NewScheduler(1)
	w := testClientWindow{NewClientWindow(scheduler, 4), scheduler}
	for range 10_000 {
		w.RecordTimestamp(clientCount)
		w.Enter()
	}
	w.RecordTimestamp(4 * maxTimestampGap)
	scheduler.Advance(time.Hour) // The demand is low.
	w.runRounds(0)
	return w
}

func (w testClientWindow) runRounds(slowPercent int) {
	for range 20 {
		for index := range 100 {
			latency := time.Millisecond
			if index < slowPercent {
				latency = time.Second
			}
			w.RecordStep(w.scheduler.Now(), latency)
		}
		w.scheduler.Advance(minRoundDuration)
	}
}

func TestMinorityOfSlowStepsSetsNoLimit(t *testing.T) {
	w := startClientWindow(1)
	w.runRounds(40)
	require.True(t, math.IsInf(w.limit, 1))
}

func TestLimitFallsToTheClientsShareAndEndsWithTheOverload(t *testing.T) {
	for _, clientCount := range []uint64{1, 16, 1000} {
		w := startClientWindow(clientCount)
		w.runRounds(100)
		require.InEpsilon(t, 4*stepsPerNode/float64(clientCount), w.limit, 0.01)
		w.scheduler.Advance(checkInterval)
		require.True(t, w.IsOpen())
	}
}

func TestBlockedStepsStopNoNewTxnForLong(t *testing.T) {
	w := startClientWindow(1000)
	w.runRounds(100)
	hasStarted := false
	w.Wait(0, func(failure *wire.Error) { hasStarted = failure == nil })
	w.scheduler.Advance(2 * checkInterval)
	require.True(t, hasStarted)
}

func TestLimitCoversTheDemandOfAClientWithASmallShare(t *testing.T) {
	const arrivalsPerRound = 200
	w := startClientWindow(1000)
	w.runRounds(100)
	for range 100 {
		for range arrivalsPerRound {
			w.Wait(0, func(*wire.Error) {})
		}
		w.RecordStep(w.scheduler.Now(), time.Second)
		w.scheduler.Advance(minRoundDuration)
	}
	slowLatency := minSlowLatency + 16*time.Millisecond
	require.InEpsilon(t, arrivalsPerRound*slowLatency.Seconds()/minRoundDuration.Seconds(), w.limit, 0.05)
}
