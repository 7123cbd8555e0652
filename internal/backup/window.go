package backup

import (
	"sync"
	"time"
)

const (
	// targetDuration is the time in which the link and the cluster should transfer all that is in flight.
	// It is far below the version retention, within which a snapshot's pin must pass the same queue.
	targetDuration = 2 * time.Second
	// maxWindowSize exceeds what the default concurrency keeps in flight. The nodes hold several copies of it.
	maxWindowSize = 32 << 20
)

// transferWindow limits the bytes in flight to what was recently transferred within targetDuration.
// It always admits one transfer, and at most doubles with each round of them.
type transferWindow struct {
	mutex           sync.Mutex
	changed         sync.Cond
	limit           int
	inFlightSize    int
	transferredSize int
}

func newTransferWindow() *transferWindow {
	w := new(transferWindow)
	w.changed.L = &w.mutex
	return w
}

// runTransfer waits for room for expectedSize bytes, and calls transfer, which returns the bytes that it has moved.
func (w *transferWindow) runTransfer(expectedSize int, transfer func() (size int, err error)) error {
	w.mutex.Lock()
	for w.inFlightSize > 0 && w.inFlightSize+expectedSize > w.limit {
		w.changed.Wait()
	}
	w.inFlightSize += expectedSize
	startedAt, startSize := time.Now(), w.transferredSize
	w.mutex.Unlock()

	size, err := transfer()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlightSize, w.transferredSize = w.inFlightSize-expectedSize, w.transferredSize+size
	duration := max(time.Since(startedAt), time.Microsecond)
	sustainedSize := int(float64(w.transferredSize-startSize) * targetDuration.Seconds() / duration.Seconds())
	if duration < targetDuration {
		sustainedSize = max(sustainedSize, w.limit) // A small transfer underestimates the rate.
	}
	w.limit = min(sustainedSize, max(w.limit, expectedSize)+size, maxWindowSize)
	w.changed.Broadcast()
	return err
}
