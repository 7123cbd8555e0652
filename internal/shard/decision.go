package shard

import (
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/txnstate"
)

// This file serves the three commands that can decide a record: Commit, Abort and Finalize.

func getDecisionID(command *wire.ShardCommand) txnstate.ID {
	switch {
	case command.Commit != nil:
		return txnstate.ID{StartTS: command.Commit.StartTs, Primary: command.Commit.Primary}
	case command.Abort != nil:
		return txnstate.ID{StartTS: command.Abort.StartTs, Primary: command.Abort.Primary}
	default:
		return txnstate.ID{StartTS: command.Finalize.StartTs, Primary: command.Finalize.Primary}
	}
}

// evaluateDecision returns the record after command, without storing it.
func (s *Shard) evaluateDecision(command *wire.ShardCommand, record txnstate.Record) (txnstate.Record, *wire.Error) {
	switch horizon := s.getHorizon(getDecisionID(command)); {
	case command.Commit != nil:
		return txnstate.DecideCommit(command.Commit, record, horizon)
	case command.Abort != nil:
		return txnstate.DecideAbort(command.Abort, record, horizon)
	default:
		return txnstate.DecideFinalize(command.Finalize, record, horizon, s.holdsKey(command.Finalize.Primary))
	}
}

// handleDecision answers from a decided record, which no later leader can contradict, and
// otherwise through the log, with at most one command per transaction in flight.
func (l *leader) handleDecision(r request, command *wire.ShardCommand) {
	startTS := getDecisionID(command).StartTS
	before := l.getRecord(startTS)
	if before.IsDecided() {
		record, err := l.evaluateDecision(command, before)
		l.replyToDecision(r, record, err)
		return
	}
	if followers, isDeciding := l.deciding[startTS]; isDeciding {
		l.deciding[startTS] = append(followers, r)
		l.config.Replica.RequestProposal()
		return
	}
	l.deciding[startTS] = nil
	if command.Finalize != nil && before.State == wire.TxnState_PREPARED {
		if _, err := l.evaluateDecision(command, before); err == nil {
			l.releaseEarly(r, command)
			return
		}
	}
	l.propose(command, r)
}

// releaseEarly exposes the outcome in a Finalize before it is replicated: it is already a fact.
// Unless somebody waits for the command, it shares the next entry instead of causing one.
func (l *leader) releaseEarly(r request, command *wire.ShardCommand) {
	l.proposals.push(command, r)
	if r.Request.Id != 0 {
		l.config.Replica.RequestProposal()
	}
	txn := l.locks.byStartTS[command.Finalize.StartTs]
	txn.release = command.Finalize
	l.wakeWaiters(txn)
}

func (s *Shard) applyDecision(command *wire.ShardCommand) (txnstate.Record, *wire.Error) {
	id := getDecisionID(command)
	before := s.getRecord(id.StartTS)
	record, err := s.evaluateDecision(command, before)
	if record.State != before.State {
		s.storeDecision(id, record)
	}
	return record, err
}

func (l *leader) completeDecision(r request, command *wire.ShardCommand, record txnstate.Record, err *wire.Error) {
	l.replyToDecision(r, record, err)
	startTS := getDecisionID(command).StartTS
	followers := l.deciding[startTS]
	delete(l.deciding, startTS)
	for _, follower := range followers {
		l.dispatch(follower)
	}
}

func (l *leader) replyToDecision(r request, record txnstate.Record, err *wire.Error) {
	if err.GetCode() == wire.ErrorCode_INVARIANT_VIOLATION {
		l.counters.InvariantViolations++
		l.config.Logger.Error("invariant violation", "shard", l.config.Group, "error", err.Message)
	}
	if r.Request.Id == 0 {
		return
	}
	switch err.GetCode() {
	case wire.ErrorCode_ERROR_CODE_UNSPECIFIED, wire.ErrorCode_TXN_COMMITTED, wire.ErrorCode_TXN_ABORTED:
		status := newStatus(record)
		if err == nil && r.Request.GetCommit() != nil {
			status.Participants = nil
		}
		r.Reply(&wire.Response{Error: err, Body: &wire.Response_Status{Status: status}})
	default:
		r.Fail(err)
	}
}
