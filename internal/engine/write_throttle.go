package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// throttledSublevelCount is the depth of level 0 above which commits are delayed.
	throttledSublevelCount = maxSublevelCount / 2
	// maxCommitDelay is the delay, at maxSublevelCount, of a batch that fills a memtable.
	maxCommitDelay = time.Second
)

// getCommitDelay grows with the square of the excess sublevels, so that a short burst is hardly delayed.
func (p *Pebble) getCommitDelay(sublevelCount int32, batchSize int) time.Duration {
	excess := min(float64(max(sublevelCount-throttledSublevelCount, 0))/(maxSublevelCount-throttledSublevelCount), 1)
	memTableFraction := min(float64(batchSize)/float64(p.getMemTableSize()), 1)
	return time.Duration(excess * excess * memTableFraction * float64(maxCommitDelay))
}

// throttleCommit slows the writers to the rate of the compactions before waitForCompactions stops them. That stall lasts
// until each space with a deep level 0 has had a large compaction. See journal/bug-level-zero-stops-writes.md.
// It returns the current metrics.
func (p *Pebble) throttleCommit(batchSize int) *pebble.Metrics {
	for startedAt := time.Now(); ; {
		metrics := p.db.Metrics()
		remaining := p.getCommitDelay(metrics.Levels[0].Sublevels, batchSize) - time.Since(startedAt)
		if remaining <= 0 || !p.scheduler.isMakingProgress() {
			return metrics
		}
		time.Sleep(min(remaining, stallPollInterval))
	}
}
