package eventloop

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = 30 * time.Second

var testPaces = map[string]pace{
	"serial":   {overlapDelay: serialOverlapDelay},
	"parallel": {},
	"interval": {interval: minInterval, overlapDelay: minInterval},
}

func startTestTicker(t *testing.T) *Ticker {
	ticker, err := StartTicker(func() float64 { return 0 })
	require.NoError(t, err)
	t.Cleanup(ticker.Stop)
	return ticker
}

// startPacedTicker returns a Ticker whose pace never changes.
func startPacedTicker(t *testing.T, fixed pace) *Ticker {
	ticker := startTestTicker(t)
	ticker.mutex.Lock()
	defer ticker.mutex.Unlock()
	ticker.selectPace = func(time.Time) pace { return fixed }
	return ticker
}

// runAtEachPace runs test with and without spare processors.
func runAtEachPace(t *testing.T, test func(t *testing.T, ticker *Ticker)) {
	for name, fixed := range testPaces {
		t.Run(name, func(t *testing.T) { test(t, startPacedTicker(t, fixed)) })
		t.Run(name+" with spare processors", func(t *testing.T) {
			addSpareProcessorForTest(t)
			test(t, startPacedTicker(t, fixed))
		})
	}
}

func receive[T any](t *testing.T, channel <-chan T) T {
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		panic(t.Name() + ": nothing was received before the timeout")
	}
}

func TestTickerLosesNoWakeup(t *testing.T) {
	const senderCount, roundCount = 3, 200
	runAtEachPace(t, func(t *testing.T, ticker *Ticker) {
		var senders sync.WaitGroup
		for range senderCount {
			runner, done := ticker.StartRunner(), make(chan struct{}, 1)
			finish := func() { done <- struct{}{} }
			submissions := []func(){
				func() { runner.Post(finish) },
				func() { runner.Dispatch(finish) },
				func() { runner.Post(func() { runner.Post(finish) }) },
				func() { runner.Post(func() { runner.After(time.Microsecond, finish) }) },
				func() { runner.Post(func() { runner.Go(func() {}, finish) }) },
			}
			senders.Go(func() {
				defer runner.Stop()
				for range roundCount {
					for _, submit := range submissions {
						submit()
						receive(t, done)
					}
				}
			})
		}
		senders.Wait()
	})
}

func TestBlockedBatchesDoNotStopOtherRunners(t *testing.T) {
	runAtEachPace(t, func(t *testing.T, ticker *Ticker) {
		started, resumed := make(chan struct{}), make(chan struct{})
		defer close(resumed)
		const runnerCount = 5
		for range runnerCount {
			runner := ticker.StartRunner()
			t.Cleanup(runner.Stop)
			runner.Post(func() {
				started <- struct{}{}
				<-resumed
			})
		}
		for range runnerCount {
			receive(t, started)
		}
	})
}

// batchEnds is a BatchObserver that signals the ends of batches.
type batchEnds chan struct{}

func (batchEnds) BeginBatch() {}

func (b batchEnds) EndBatch() {
	select {
	case b <- struct{}{}:
	default:
	}
}

func TestBlockedBatchDoesNotHoldTheOutputOfItsTick(t *testing.T) {
	runAtEachPace(t, func(t *testing.T, ticker *Ticker) {
		ends, resumed := make(batchEnds, 1), make(chan struct{})
		defer close(resumed)
		first, blocked := ticker.StartRunner(ends), ticker.StartRunner(ends)
		t.Cleanup(first.Stop)
		t.Cleanup(blocked.Stop)
		first.Post(func() { blocked.Post(func() { <-resumed }) })
		receive(t, ends)
	})
}

func TestRunnerOutlivesItsTicker(t *testing.T) {
	ticker, done := startTestTicker(t), make(chan struct{})
	runner := ticker.StartRunner()
	defer runner.Stop()
	ticker.Stop()
	require.Eventually(t, func() bool {
		ticker.mutex.Lock()
		defer ticker.mutex.Unlock()
		return ticker.pollerState == pollerStopped
	}, testTimeout, time.Millisecond)
	runner.Post(func() { close(done) })
	receive(t, done)
}
