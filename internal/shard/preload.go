package shard

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/mvcc"
)

// maxPreloadCount bounds a leader's concurrent reads of the disk. Further ones block its loop.
const maxPreloadCount = 64

// startPreload reports whether r must wait while its keys are read from the disk outside the loop,
// which meanwhile serves other requests. See journal/fleet.md.
func (l *leader) startPreload(r request, keys [][]byte, ts keyspace.Timestamp) bool {
	if r.isPreloaded || l.preloadCount == maxPreloadCount {
		return false
	}
	preload := l.store.PlanPreload(keys, ts)
	if preload != nil {
		l.runPreload(r, preload)
	}
	return preload != nil
}

func (l *leader) runPreload(r request, preload *mvcc.Preload) {
	l.preloadCount++
	l.config.Loop.Go(func() { preload.ReadEngine(maxResponseSize) }, func() {
		l.preloadCount--
		if r.isPreloaded = true; l.isCurrent() {
			preload.FillCache()
			l.dispatch(r)
		} else {
			r.Fail(l.newStepDownError())
		}
	})
}
