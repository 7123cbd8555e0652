package eventloop

import (
	"container/heap"
	"time"
)

type timer struct {
	deadline time.Duration
	sequence uint64 // Orders timers with equal deadlines.
	callback func()
}

// timerQueue orders callbacks by deadline, then by insertion.
type timerQueue struct {
	timers       timerHeap
	nextSequence uint64
}

func (q *timerQueue) add(deadline time.Duration, callback func()) {
	q.timers = append(q.timers, timer{deadline, q.nextSequence, callback})
	q.nextSequence++
	heap.Fix(&q.timers, len(q.timers)-1)
}

// popDue removes the first timer if its deadline is at most now.
func (q *timerQueue) popDue(now time.Duration) (timer, bool) {
	if len(q.timers) == 0 || q.timers[0].deadline > now {
		return timer{}, false
	}
	first := q.timers[0]
	heap.Pop(&q.timers)
	return first, true
}

// timerHeap implements heap.Interface. Timers enter through heap.Fix and are read before heap.Pop,
// which avoids one allocation in each direction.
type timerHeap []timer

func (h *timerHeap) Len() int      { return len(*h) }
func (h *timerHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *timerHeap) Push(x any)    { *h = append(*h, x.(timer)) }

func (h *timerHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.sequence < b.sequence
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last] = timer{}
	*h = (*h)[:last]
	return nil
}
