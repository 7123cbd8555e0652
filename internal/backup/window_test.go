package backup

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateTransfers passes 512 transfers of 1 MiB, all started at once, through a window and a FIFO link.
func simulateTransfers(t *testing.T, transmissionTime, roundTrip time.Duration) (maxDuration, totalDuration time.Duration, maxInFlightCount int) {
	synctest.Test(t, func(*testing.T) {
		var transfers sync.WaitGroup
		var mutex sync.Mutex
		window, start, inFlightCount := newTransferWindow(), time.Now(), 0
		linkFreeAt := start
		for range 512 {
			transfers.Go(func() {
				_ = window.runTransfer(1<<20, func() (int, error) {
					mutex.Lock()
					duration := max(time.Until(linkFreeAt), 0) + transmissionTime
					linkFreeAt, inFlightCount = time.Now().Add(duration), inFlightCount+1
					maxDuration, maxInFlightCount = max(maxDuration, duration+roundTrip), max(maxInFlightCount, inFlightCount)
					mutex.Unlock()
					time.Sleep(duration + roundTrip)
					mutex.Lock()
					defer mutex.Unlock()
					inFlightCount--
					return 1 << 20, nil
				})
			})
		}
		transfers.Wait()
		totalDuration = time.Since(start)
	})
	return maxDuration, totalDuration, maxInFlightCount
}

func TestWindowFillsALinkWithoutALongQueue(t *testing.T) {
	for _, transmissionTime := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 800 * time.Millisecond, 3 * time.Second} {
		maxDuration, totalDuration, maxInFlightCount := simulateTransfers(t, transmissionTime, 200*time.Millisecond)
		require.Less(t, maxDuration, targetDuration+transmissionTime, transmissionTime)
		require.Less(t, totalDuration, 512*transmissionTime*5/4, transmissionTime)
		require.LessOrEqual(t, maxInFlightCount, maxWindowSize>>20, transmissionTime)
	}
}
