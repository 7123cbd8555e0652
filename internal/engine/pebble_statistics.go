package engine

import (
	"context"
	"time"
)

// After opening, Pebble repeats its scan of table statistics, without a delay, until it has read every table.
// See journal/bug-statistics-scan-spins.md.
const (
	// statisticsScanFunction reports its errors without the database's mutex, on one goroutine at a time.
	statisticsScanFunction = "pebble/v2.(*DB).scanReadStateTableStats"
	// statisticsScanTimeSlice is how long failing scans run between two pauses. A scan keeps obsolete tables on disk and
	// delays the statistics of new ones, so it must not pause for each of many damaged tables.
	statisticsScanTimeSlice = time.Millisecond
	statisticsScanPause     = 250 * time.Millisecond
)

// statisticsThrottle limits the CPU time of a scan of table statistics that fails.
type statisticsThrottle struct{ resumedAt time.Time }

// pauseScan blocks the scan, at most until ctx ends, if it has used its time slice. For any other caller, it returns at once.
func (s *statisticsThrottle) pauseScan(ctx context.Context) {
	if isCalledBy(statisticsScanFunction) && time.Since(s.resumedAt) >= statisticsScanTimeSlice && sleep(ctx, statisticsScanPause) == nil {
		s.resumedAt = time.Now()
	}
}
