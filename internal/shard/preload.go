package shard

import (
	"math"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/mvcc"
)

// maxRunningPreloads bounds a leader's concurrent reads of the disk.
const maxRunningPreloads = 64

// preloadQueue holds a leader's reads of the disk, which run outside its loop. See journal/cold-scans.md.
type preloadQueue struct {
	runningCount int
	waiting      []func() // Each starts a read.
}

// runPreload calls done on the loop, with the results of preload unless the term has ended.
func (l *leader) runPreload(preload *mvcc.Preload, done func()) {
	q := &l.preloads
	if q.runningCount == maxRunningPreloads {
		l.waiterCount++
		q.waiting = append(q.waiting, func() { l.runPreload(preload, done) })
		return
	}
	q.runningCount++
	l.config.Loop.Go(func() { preload.ReadEngine(maxResponseSize) }, func() {
		if q.runningCount--; len(q.waiting) > 0 {
			start := q.waiting[0]
			q.waiting[0], q.waiting = nil, q.waiting[1:]
			l.waiterCount--
			start()
		}
		if preload.IsBulk() {
			l.config.Throttle.Charge(loadcontrol.GetDiskReadCost(preload.MeasureReads()))
		}
		if l.isCurrent() {
			preload.Use(done)
		} else {
			done()
		}
	})
}

// runAfterPause calls done in a later callback, in which a paused scan of the store can continue.
func (l *leader) runAfterPause(pause mvcc.Pause, done func()) {
	if pause.Preload != nil {
		l.runPreload(pause.Preload, done)
	} else {
		l.config.Loop.Post(done)
	}
}

// resumeAfterPause passes r to resume as runAfterPause does, or fails it.
func (l *leader) resumeAfterPause(r request, pause mvcc.Pause, resume func(request)) {
	if l.waiterCount >= maxWaiterCount {
		l.refuseAsOverloaded(r, "waiting requests")
		return
	}
	if pause.Preload != nil && pause.Preload.IsBulk() && l.throttleRequest(&r, loadcontrol.MinLargeCost) {
		return
	}
	r.isPreloaded = true
	l.runAfterPause(pause, func() {
		if l.isCurrent() {
			resume(r)
		} else {
			r.Fail(l.newStepDownError())
		}
	})
}

// startPreload reports whether r must wait while its keys are read from the disk.
func (l *leader) startPreload(r request, keys [][]byte, ts keyspace.Timestamp) bool {
	if r.isPreloaded {
		return false
	}
	preload := l.store.PlanPreload(keys, ts)
	if preload != nil {
		l.resumeAfterPause(r, mvcc.Pause{Preload: preload}, l.dispatch)
	}
	return preload != nil
}

// startPrewritePreload is startPreload for the latest values that prewrite needs: those of its conditions,
// and the counters, which Apply reads.
func (l *leader) startPrewritePreload(r request, prewrite *wire.PrewriteRequest) bool {
	keys := appendConditionKeys(make([][]byte, 0, 4), prewrite)
	for _, mutation := range prewrite.Mutations {
		if isAdd(mutation) {
			keys = append(keys, mutation.Key)
		}
	}
	return l.startPreload(r, keys, math.MaxUint64)
}

func isAdd(mutation *wire.Mutation) bool { return mutation.Operation == wire.Operation_ADD }
