package jobqueue

import (
	"time"

	"github.com/primakv/primakv"
)

// CountWaitingWorkers returns the number of WaitAndClaim calls that are between two claim attempts.
func (q *Queue) CountWaitingWorkers() int {
	waiterCount := 0
	for _, state := range q.clusterStates.Range {
		refresher := &state.(*clusterState).refresher
		refresher.mutex.Lock()
		for _, count := range refresher.waiterCounts {
			waiterCount += count
		}
		refresher.mutex.Unlock()
	}
	return waiterCount
}

// SetRefreshTime makes the cached partition counts of cluster valid until refreshAt.
func (q *Queue) SetRefreshTime(cluster *primakv.Client, refreshAt time.Time) {
	q.getClusterState(cluster).schedule.finishRefresh(refreshAt)
}
