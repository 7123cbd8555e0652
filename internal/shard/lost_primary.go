package shard

import (
	"cmp"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/txnstate"
)

// mayHaveLostPrimary reports whether command is a Commit whose primary record a forced election may have discarded.
// The shard has no record of its transaction.
func (l *leader) mayHaveLostPrimary(command *wire.ShardCommand) bool {
	if command.Commit == nil || command.Commit.StartTs >= l.getRecoveryFence() {
		return false
	}
	_, err := l.evaluateDecision(command, txnstate.Record{})
	return err.GetCode() == wire.ErrorCode_NOT_PREPARED
}

// abortLostPrimary answers the Commit r by aborting its transaction, unless another participant may have committed it.
// The lost record was then committed, and a caller that reran the transaction would apply it twice there.
func (l *leader) abortLostPrimary(r request, commit *wire.CommitRequest) {
	if err := l.checkParticipants(commit.Participants); err != nil {
		r.Fail(err)
		return
	}
	id, shards := txnstate.ID{StartTS: commit.StartTs, Primary: commit.Primary}, l.listOtherShards(commit.Participants)
	var refusal, failure *wire.Error
	pendingCount := len(shards) + 1
	finishShard := func() {
		switch pendingCount--; {
		case pendingCount > 0:
		case !l.isCurrent():
			r.Fail(l.newStepDownError())
		case refusal != nil || failure != nil:
			r.Fail(cmp.Or(refusal, failure))
		default:
			l.config.Logger.Warn("aborting a transaction that lacks its primary record", "shard", l.config.Group, "start_ts", id.StartTS)
			abort := &wire.AbortRequest{StartTs: id.StartTS, Primary: id.Primary, Participants: commit.Participants}
			l.dispatch(newInternalRequest(&wire.Request{Body: &wire.Request_Abort{Abort: abort}}))
			l.dispatch(r) // It waits for the result of the abort.
		}
	}
	for _, shard := range shards {
		l.inspectLock(shard, id, nil, func(response *wire.Response) {
			switch status := response.GetStatus(); {
			case response.Error.GetCode() == wire.ErrorCode_WRONG_PRIMARY:
				refusal = response.Error
			case response.Error != nil:
				failure = rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "txn %v has no primary record, and shard %d does not report its own: %s", id, shard, response.Error.Message)
			case status.GetState() == wire.TxnState_COMMITTED || status.GetIsBelowHorizon():
				refusal = rpc.Errorf(wire.ErrorCode_NOT_PREPARED, "cannot commit txn %v: it has no primary record, and shard %d may have committed it before a recovery", id, shard)
			}
			finishShard()
		})
	}
	finishShard()
}
