package eventloop

import (
	"sync/atomic"
	"time"
)

// Load sums the batches of a Runner since its start.
type Load struct {
	BatchCount uint64
	// BusyTime is the duration of the batches, with any time for which their thread did not run.
	BusyTime time.Duration
	// QueueDelay is the time for which the oldest callback of each batch has waited.
	QueueDelay time.Duration
}

type loadCounters struct {
	batchCount           atomic.Uint64
	busyTime, queueDelay atomic.Int64
}

// GetLoad may be called from any goroutine.
func (r *Runner) GetLoad() Load {
	return Load{
		BatchCount: r.load.batchCount.Load(),
		BusyTime:   time.Duration(r.load.busyTime.Load()),
		QueueDelay: time.Duration(r.load.queueDelay.Load()),
	}
}
