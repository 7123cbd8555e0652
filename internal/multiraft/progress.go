package multiraft

import (
	"fmt"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/health"
)

// progress times what a state machine waits for, whatever the cause. It counts ticks, so a pause of the
// process is no stall. See journal/bug-leader-with-hung-storage.md.
type progress struct {
	workTimer // Of the calls of MachineLoop.Go.
	// appliedTick is the last tick at which appliedIndex rose, or no entry waited.
	appliedTick  int
	appliedIndex uint64
	// releaseCount is that of the applyBudget at the last tick. Its rise is progress for an entry that waits for that budget.
	releaseCount uint64
	// endedCheckpointCount is that of the worker at the last tick. Its rise is progress for an entry that waits for a checkpoint slot.
	endedCheckpointCount uint64
}

// workTimer times work outside the loop.
type workTimer struct {
	tick           int
	workStartTicks []int // Of the unfinished work, the oldest first.
}

func (p *workTimer) beginWork() (startTick int) {
	p.workStartTicks = append(p.workStartTicks, p.tick)
	return p.tick
}

func (p *workTimer) endWork(startTick int) {
	index := slices.Index(p.workStartTicks, startTick)
	p.workStartTicks = slices.Delete(p.workStartTicks, index, index+1)
}

func (p *workTimer) countOldestWorkTicks() int {
	if len(p.workStartTicks) == 0 {
		return 0
	}
	return p.tick - p.workStartTicks[0]
}

// tickSnapshotWrites describes a write of an incoming snapshot that its sender has abandoned, and otherwise returns "".
// The last write of a snapshot flushes the engine, which may exceed health.ProgressTimeoutTicks under load.
func (w *worker) tickSnapshotWrites() string {
	w.snapshotWrites.tick++
	duration := time.Duration(w.snapshotWrites.countOldestWorkTicks()) * w.config.Timing.HeartbeatInterval
	if duration < snapshotAckTimeout {
		return ""
	}
	return fmt.Sprintf("a write of a snapshot has not returned for %v", duration.Round(time.Second))
}

// tickProgress describes the replica if it has stalled, and otherwise returns "".
func (r *replica) tickProgress() string {
	if r.machine == nil {
		return ""
	}
	p := &r.machine.progress
	p.tick++
	previousReleaseCount, previousCheckpointCount := p.releaseCount, p.endedCheckpointCount
	p.releaseCount, p.endedCheckpointCount = r.worker.host.applyBudget.releaseCount.Load(), r.worker.endedCheckpointCount
	hasQueueAdvanced := r.isWaitingForApplyBudget() && p.releaseCount != previousReleaseCount ||
		p.endedCheckpointCount != previousCheckpointCount && r.isWaitingForCheckpointSlot()
	if len(r.pendingApplies) == 0 || r.applied.AppliedIndex != p.appliedIndex || hasQueueAdvanced {
		p.appliedTick, p.appliedIndex = p.tick, r.applied.AppliedIndex
	}
	symptom, tickCount := "has applied no committed entry", p.tick-p.appliedTick
	if workTicks := p.countOldestWorkTicks(); workTicks > tickCount {
		symptom, tickCount = "has waited for the storage engine", workTicks
	}
	if tickCount < health.ProgressTimeoutTicks {
		return ""
	}
	duration := time.Duration(tickCount) * r.worker.config.Timing.HeartbeatInterval
	return fmt.Sprintf("its replica of group %d %s for %v", r.group, symptom, duration.Round(time.Second))
}
