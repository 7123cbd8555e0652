package multiraft

import (
	"log/slog"
	"time"
)

// minLoggedStall is long enough to show in the latency of clients.
const minLoggedStall = 300 * time.Millisecond

// logStall tells an operator why a node was slow from start until now.
func logStall(logger *slog.Logger, cause string, start, now time.Duration) {
	if duration := now - start; duration >= minLoggedStall {
		logger.Warn("stall", "cause", cause, "duration", duration.Truncate(time.Millisecond))
	}
}

// trackMemoryStall times the periods in which the state machine is too full to apply an entry.
func (r *replica) trackMemoryStall(isFull bool) {
	if isFull == r.isWaitingForMemory {
		return
	}
	now := r.worker.loop.Now()
	if !isFull {
		logStall(r.logger, "entries waited for a checkpoint to free memory", r.memoryWaitStart, now)
	}
	r.isWaitingForMemory, r.memoryWaitStart = isFull, now
}
