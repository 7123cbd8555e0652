package jobqueue

import "time"

// CountWaitingWorkers returns the number of WaitAndClaim calls that are between two claim attempts.
func (q *Queue) CountWaitingWorkers() int {
	q.refresher.mutex.Lock()
	defer q.refresher.mutex.Unlock()
	waiterCount := 0
	for _, count := range q.refresher.waiterCounts {
		waiterCount += count
	}
	return waiterCount
}

// SetRefreshTime makes the cached partition counts valid until refreshAt.
func (q *Queue) SetRefreshTime(refreshAt time.Time) { q.partitions.finishRefresh(refreshAt) }
