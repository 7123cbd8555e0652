package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble picks a compaction of level 0 that has run out of disk space again before any other, including those that would
// free that space. It picks no input of a running compaction, though. Such a retry therefore yields its slot before its
// first output. See journal/bug-compactions-need-free-space.md.

// maxYieldDuration is finite because Pebble deletes no table that existed at the start of a running compaction.
const maxYieldDuration = 10 * time.Second

// memoryPerYieldedRetry covers the buffers of a waiting retry, which holds the first block of each sublevel of its inputs.
const memoryPerYieldedRetry = 8 * mebibyte

// getMaxYieldedCount returns the most retries that may wait at once.
func (p *Pebble) getMaxYieldedCount() int64 {
	return max(p.getMemoryLimit()/memoryPerYieldedRetry, maxSuspendedCount)
}

// compactionRetries recognizes the retries. If it confuses concurrent compactions, another one is only delayed.
type compactionRetries struct {
	// failedInputs holds the level-0 inputs of compactions that have lacked space. Guarded by the database's mutex.
	failedInputs map[pebble.TableNum]bool
	hasBegun     atomic.Bool // A retry has begun, and has not yet yielded.
	yieldedCount atomic.Int64
	resumeMutex  sync.Mutex // Two retries that both count as running would wait for each other.
}

func listLevelZeroInputs(info pebble.CompactionInfo) []pebble.TableInfo {
	if len(info.Input) == 0 || info.Input[0].Level != 0 {
		return nil
	}
	return info.Input[0].Tables
}

func (r *compactionRetries) recordFailure(info pebble.CompactionInfo) {
	for _, table := range listLevelZeroInputs(info) {
		r.failedInputs[table.FileNum] = true
	}
}

func (r *compactionRetries) handleCompactionBegin(info pebble.CompactionInfo) {
	for _, table := range listLevelZeroInputs(info) {
		if r.failedInputs[table.FileNum] {
			delete(r.failedInputs, table.FileNum)
			r.hasBegun.Store(true)
		}
	}
}

// waitForMoreSpace returns once the free space has grown by a quarter or the disk is no longer full, after
// maxYieldDuration, or when the engine closes.
func (p *Pebble) waitForMoreSpace() {
	requiredBytes := p.config.Volume.GetSpace().GetFreeBytes() / 4 * 5
	for timeout := time.After(maxYieldDuration); ; {
		select {
		case <-p.closing:
			return
		case <-timeout:
			return
		case <-time.After(compactionBackoff):
		}
		if !p.isDiskFull() || p.config.Volume.GetSpace().GetFreeBytes() > requiredBytes {
			return
		}
	}
}

// yieldIfRetry releases the slot of a retry during wait, unless maxYieldedCount are waiting. It runs on the goroutine of a
// compaction, without the database's mutex.
func (s *compactionScheduler) yieldIfRetry(maxYieldedCount int64, wait func()) {
	if !s.retries.hasBegun.Swap(false) {
		return
	}
	defer s.retries.yieldedCount.Add(-1)
	if s.retries.yieldedCount.Add(1) > maxYieldedCount {
		return
	}
	s.release()
	wait()
	s.retries.resumeMutex.Lock()
	defer s.retries.resumeMutex.Unlock()
	// Counting as running precludes new grants, so this waits only for the compactions that have already begun.
	s.runningCount.Add(1)
	for s.runningCount.Load() > int64(s.db.GetAllowedWithoutPermission()) {
		time.Sleep(stallPollInterval)
	}
}
