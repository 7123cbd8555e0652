package eventloop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The runtime's monitor thread sleeps for a minute in an idle process, and preempts nothing until it is woken.
func TestPreciseTimerPreemptsBackgroundWorkOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runner, results := startTestTicker(t).StartRunner(), make(chan bool)
	defer runner.Stop()
	var hasTicked atomic.Bool
	spinUntilTick := func() {
		for deadline := time.Now().Add(20 * time.Second); !hasTicked.Load() && time.Now().Before(deadline); {
			continue
		}
		results <- hasTicked.Load()
	}
	runner.Post(func() {
		runner.After(200*time.Millisecond, func() {
			runner.After(10*time.Millisecond, func() { hasTicked.Store(true) })
			runner.Go(spinUntilTick, func() {})
		})
	})
	require.True(t, <-results)
}
