package shard

import (
	"math"
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/txnstate"
	"github.com/primakv/primakv/internal/wire"
)

// A forced election may discard a primary record, or its commit, after other shards have applied that commit. A caller
// that reran the transaction would apply it twice there, so it is aborted only once no participant can have committed it.

// mayHaveLostCommit reports whether a forced election of this shard may have discarded a commit of startTS.
func (l *leader) mayHaveLostCommit(startTS keyspace.Timestamp) bool {
	return startTS < l.getRecoveryFence() && l.hasHadForcedElection()
}

// needsCommitSearch reports whether command would abort a transaction whose commit may be lost. A Commit without
// a record would do so too.
func (l *leader) needsCommitSearch(command *wire.ShardCommand) bool {
	startTS := getDecisionID(command).StartTS
	if command.Finalize != nil || startTS >= l.getRecoveryFence() {
		return false
	}
	_, isDeciding := l.deciding[startTS]
	txn, record := l.locks.getTxn(startTS), l.getRecord(startTS)
	if record.IsDecided() || txn == nil && isDeciding || txn != nil && txn.isDeciding {
		return false
	}
	_, err := l.evaluateDecision(command, record)
	return err.GetCode() == wire.ErrorCode_NOT_PREPARED || err == nil && command.Abort != nil && l.mayHaveLostCommit(startTS)
}

// searchAndDecide answers r, whose command satisfies needsCommitSearch, from the records of the other participants.
func (l *leader) searchAndDecide(r request, command *wire.ShardCommand) {
	id, participants := getDecisionID(command), command.Abort.GetParticipants()
	if command.Commit != nil {
		participants = command.Commit.Participants
	}
	if err := l.checkParticipants(participants); err != nil {
		r.Fail(err)
		return
	}
	isComplete := command.Commit != nil || command.Abort.HasAllParticipants
	if txn := l.locks.getTxn(id.StartTS); txn != nil {
		participants, isComplete = txn.prewrite.Participants, true
	}
	l.searchCommit(id, participants, isComplete, func(evidence commitEvidence) {
		switch txn := l.locks.getTxn(id.StartTS); {
		case !l.isCurrent():
			r.Fail(l.newStepDownError())
		case !l.needsCommitSearch(command):
			l.dispatch(r)
		case txn != nil && l.decideLostCommit(txn, evidence):
			l.dispatch(r) // It waits for that decision.
		case txn == nil && evidence.wrongPrimary != nil:
			r.Fail(evidence.wrongPrimary)
		case txn == nil && evidence.mayBeCommitted:
			r.Fail(newUnknownOutcomeError(id))
		case evidence.failure != nil:
			r.Fail(evidence.failure)
		case command.Abort != nil:
			l.decide(r, command)
		default:
			l.config.Logger.Warn("aborting a transaction that lacks its primary record", "shard", l.config.Group, "start_ts", id.StartTS)
			l.abortUnchecked(&wire.AbortRequest{StartTs: id.StartTS, Primary: id.Primary, Participants: participants})
			l.dispatch(r)
		}
	})
}

// searchAndAnswer answers r, a GetStatus that found no record of id, with noRecordResponse only if an Abort could decide id.
func (l *leader) searchAndAnswer(r request, id txnstate.ID, noRecordResponse *wire.Response) {
	l.searchCommit(id, nil, false, func(evidence commitEvidence) {
		switch {
		case !l.isCurrent():
			r.Fail(l.newStepDownError())
		case l.getRecord(id.StartTS).State != wire.TxnState_NONE:
			l.dispatch(r)
		case evidence.wrongPrimary != nil:
			r.Fail(evidence.wrongPrimary)
		case evidence.mayBeCommitted:
			r.Fail(newUnknownOutcomeError(id))
		case evidence.failure != nil:
			r.Fail(evidence.failure)
		default:
			r.Reply(noRecordResponse)
		}
	})
}

// resolvePrimaryLock is resolve for a primary record whose commit may be lost. It does not wait for the TTL, by
// which the participants would have dropped their records.
func (l *leader) resolvePrimaryLock(txn *preparedTxn) {
	l.searchCommitOfLock(txn, func(evidence commitEvidence) {
		if !l.decideLostCommit(txn, evidence) && evidence.failure == nil && l.isExpired(txn) {
			l.counters.ExpiredTxns++
			l.abortUnchecked(&wire.AbortRequest{StartTs: txn.prewrite.StartTs, Primary: txn.prewrite.Primary})
		}
	})
}

// resolveSecondaryLock ends txn, whose primary's shard has reported that it does not know the outcome.
func (l *leader) resolveSecondaryLock(txn *preparedTxn, finalize *wire.FinalizeRequest) {
	l.searchCommitOfLock(txn, func(evidence commitEvidence) {
		if l.canCommitLock(txn, evidence.commitTS) {
			finalize.State, finalize.CommitTs = wire.TxnState_COMMITTED, evidence.commitTS
			l.dispatch(newInternalRequest(&wire.Request{Body: &wire.Request_Finalize{Finalize: finalize}}))
		} else if evidence.failure == nil || evidence.commitTS != 0 {
			l.abortOrphan(txn, finalize)
		}
	})
}

// searchCommitOfLock calls done only if txn is still undecided. Otherwise, or if done decides nothing, resolve runs again.
func (l *leader) searchCommitOfLock(txn *preparedTxn, done func(commitEvidence)) {
	id := txn.getID()
	txn.isResolving = true
	l.searchCommit(id, txn.prewrite.Participants, true, func(evidence commitEvidence) {
		if !l.isCurrent() || l.locks.getTxn(id.StartTS) != txn {
			return
		}
		if l.scheduleResolution(txn); !txn.isDeciding {
			done(evidence)
		}
	})
}

// decideLostCommit proposes the decision of the primary record txn and returns true, if evidence rules out an abort.
func (l *leader) decideLostCommit(txn *preparedTxn, evidence commitEvidence) bool {
	id := txn.getID()
	switch {
	case l.canCommitLock(txn, evidence.commitTS):
		l.config.Logger.Warn("committing a transaction that a participant has committed", "shard", l.config.Group, "start_ts", id.StartTS)
		txn.lockCheck = lockCheck{commitTS: evidence.commitTS, fence: l.getReceivedFence(), deadline: math.MaxInt64}
		l.commitCheckedTxn(txn)
	case evidence.commitTS != 0, evidence.mayBeCommitted && evidence.failure == nil:
		l.config.Logger.Warn("removing a primary lock whose outcome is no longer known; its transaction may be applied on other shards only",
			"shard", l.config.Group, "start_ts", id.StartTS)
		l.abortUnchecked(&wire.AbortRequest{StartTs: id.StartTS, Primary: id.Primary, Reason: &wire.AbortReason{IsOutcomeUnknown: true}})
	default:
		return false
	}
	return true
}

// canCommitLock reports whether txn can commit at commitTS, which is 0 if there is no commit. A repeated prewrite may
// have replaced a lost lock after later reads and writes of its keys.
func (l *leader) canCommitLock(txn *preparedTxn, commitTS keyspace.Timestamp) bool {
	return commitTS >= txn.minCommitTS && !slices.ContainsFunc(txn.prewrite.Mutations, func(mutation *wire.Mutation) bool {
		return mutation.Blind && !isAdd(mutation) && l.store.ChangedSince(mutation.Key, commitTS-1)
	})
}

// abortUnchecked proposes abort without a search for a commit.
func (l *leader) abortUnchecked(abort *wire.AbortRequest) {
	l.decide(newInternalRequest(&wire.Request{Body: &wire.Request_Abort{Abort: abort}}), &wire.ShardCommand{Abort: abort})
}

func newUnknownOutcomeError(id txnstate.ID) *wire.Error {
	return rpc.Errorf(wire.ErrorCode_NOT_PREPARED, "a recovery has lost the outcome of txn %v, which other shards may have committed", id)
}
