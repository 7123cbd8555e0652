package loadcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/rpc"
)

// runLargeWriters runs a closed loop of writes of 1 MiB, which take 10 ms each, beside smallRate small
// requests per second.
func runLargeWriters(t *testing.T, writerCount, smallRate int) (mibPerSecond int, longestWait time.Duration) {
	const seconds = 10
	loop := eventloop.NewScheduler(1)
	throttle := NewThrottle(loop)
	var countSmallRequests, write func()
	countSmallRequests = func() {
		throttle.CountSmallRequests(smallRate / 100)
		loop.After(10*time.Millisecond, countSmallRequests)
	}
	writeCount := 0
	write = func() {
		arrivedAt := loop.Now()
		start := func() {
			writeCount, longestWait = writeCount+1, max(longestWait, loop.Now()-arrivedAt)
			loop.After(10*time.Millisecond, write)
		}
		if throttle.TryStart(1 << 20) {
			start()
		} else {
			require.True(t, throttle.Hold(1<<20, 1<<20, start))
		}
	}
	countSmallRequests()
	loop.Advance(time.Second)
	for range writerCount {
		write()
	}
	loop.Advance(seconds * time.Second)
	return writeCount / seconds, longestWait
}

func TestLargeRequestsAloneAreNotSlowed(t *testing.T) {
	rate, _ := runLargeWriters(t, 8, 0)
	require.InEpsilon(t, 800, rate, 0.01)
}

func TestLargeRequestsYieldToSmallOnes(t *testing.T) {
	rate, _ := runLargeWriters(t, 8, 10_000)
	require.Positive(t, rate)
	require.Less(t, rate, 16)
}

func TestThrottledRequestsStartWithinMaxQueueTime(t *testing.T) {
	_, longestWait := runLargeWriters(t, 60, 10_000)
	require.LessOrEqual(t, longestWait, rpc.MaxQueueTime+throttleInterval)
}

func TestThrottleBoundsItsMemory(t *testing.T) {
	throttle := NewThrottle(eventloop.NewScheduler(1))
	require.True(t, throttle.Hold(maxHeldSize, maxHeldSize, func() {}))
	require.False(t, throttle.Hold(MinLargeCost, 1, func() {}))
}

func TestChargesDelayNoRequestBeyondMaxQueueTime(t *testing.T) {
	const requestCount = 4
	loop := eventloop.NewScheduler(1)
	throttle, startedCount := NewThrottle(loop), 0
	for range requestCount {
		throttle.Hold(MinLargeCost, 1, func() {
			startedCount++
			loop.Post(func() { throttle.Charge(1 << 40) })
		})
	}
	throttle.Charge(1 << 40)
	loop.Advance(rpc.MaxQueueTime / 2)
	require.Zero(t, startedCount)
	loop.Advance(rpc.MaxQueueTime/2 + throttleInterval)
	require.Equal(t, requestCount, startedCount)
}
