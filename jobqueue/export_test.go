package jobqueue

// CountWaitingWorkers returns the number of WaitAndClaim calls that are between two claim attempts.
func (q *Queue) CountWaitingWorkers() int {
	q.refresher.mutex.Lock()
	defer q.refresher.mutex.Unlock()
	return q.refresher.waiterCount
}
