package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/wire"
)

// maxStartTSAge is how long before its transaction a StartTS may be issued: a second on the slowest
// clock, measured by readFastestClock.
const maxStartTSAge = 1250 * time.Millisecond

// retentionDeadlines are the times of readFastestClock before which a transaction must not be too old.
type retentionDeadlines struct {
	client *endpoint
	// snapshot holds for any client. pinnedSnapshot holds for client, until the transaction is validated.
	snapshot, pinnedSnapshot time.Duration
	// outcome holds for any transaction, and committedOutcome for one that has committed.
	outcome, committedOutcome time.Duration
	isCommitted               bool
}

// readFastestClock returns a time that advances at least as fast as the clock of any node.
func (s *simulation) readFastestClock() time.Duration {
	return time.Duration(float64(s.scheduler.Now())*maxClockRate) + s.nodeClockJumps
}

func (a *attempt) setDeadlines() {
	snapshot := a.beganAt + a.sim.settings.versionRetention
	outcome := snapshot + a.sim.settings.outcomeRetention
	if a.record.HasNoSnapshot {
		outcome -= maxStartTSAge + a.sim.nodeClockJumps // Any of the jumps may have followed the issue.
	}
	a.sim.deadlines[a.record.StartTS] = &retentionDeadlines{
		client: a.endpoint, snapshot: snapshot, pinnedSnapshot: snapshot, outcome: outcome,
	}
}

// recordPin extends the snapshots that an acknowledged pin covers, unless they may have expired already.
func (s *simulation) recordPin(client *endpoint, pin *wire.PinRequest, receivedAt time.Duration) {
	for startTS, deadlines := range s.deadlines {
		if deadlines.client == client && startTS >= pin.StartTs && s.readFastestClock() < deadlines.pinnedSnapshot {
			deadlines.pinnedSnapshot = max(deadlines.pinnedSnapshot, receivedAt+s.settings.versionRetention)
		}
	}
}

// checkTooOld panics if err is an ErrTxnTooOld before deadline.
func (s *simulation) checkTooOld(subject string, startTS uint64, deadline time.Duration, err error) {
	if !errors.Is(err, coordinator.ErrTxnTooOld) {
		return
	}
	s.coverage["ErrTxnTooOld checked: "+subject]++
	if remaining := deadline - s.readFastestClock(); remaining > 0 {
		panic(fmt.Errorf("the %s of txn %d must be retained for another %v, but a client got: %w", subject, startTS, remaining, err))
	}
}

func (s *simulation) checkOutcomeRetention(startTS uint64, err error) {
	deadlines := s.deadlines[startTS]
	s.checkTooOld("outcome", startTS, deadlines.outcome, err)
	if deadlines.isCommitted {
		s.checkTooOld("commit record", startTS, deadlines.committedOutcome, err)
	}
}

// checkRetention checks an error of the attempt's own client.
func (a *attempt) checkRetention(err error) {
	if startTS := a.record.StartTS; errors.Is(err, coordinator.ErrOutcomeUnknown) {
		a.sim.checkOutcomeRetention(startTS, err)
	} else {
		a.sim.checkTooOld("pinned snapshot", startTS, a.sim.deadlines[startTS].pinnedSnapshot, err)
	}
}
