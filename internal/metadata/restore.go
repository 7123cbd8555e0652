package metadata

import (
	"slices"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/rpc"
)

func (l *leader) handleSetRestoreState(call rpc.Call, state *wire.RestoreState) {
	switch {
	case state.GetTs() >= l.oracle.Position():
		// Only a later leader can have issued it. Storing one that nobody issued would block later states.
		call.Fail(rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "timestamp %d is ahead of the oracle, which is at %d", state.GetTs(), l.oracle.Position()))
	case len(l.restoreCalls) >= maxWaitingCalls:
		call.Fail(rpc.Errorf(wire.ErrorCode_OVERLOADED, "%d changes of the restore state are pending", maxWaitingCalls))
	default:
		if proposal := l.editProposal(); state.GetTs() > proposal.Restore.GetTs() {
			proposal.Restore = state
		}
		l.restoreCalls = append(l.restoreCalls, call)
	}
}

// applyRestoreState passes the committed state to the oracle and answers the calls that it covers.
func (l *leader) applyRestoreState() {
	l.oracle.SetRestoreIncomplete(l.state.Restore.GetIsIncomplete())
	l.restoreCalls = slices.DeleteFunc(l.restoreCalls, func(call rpc.Call) bool {
		isCommitted := l.state.Restore.GetTs() >= call.Request.GetSetRestoreState().GetTs()
		if isCommitted {
			call.Reply(new(wire.Response))
		}
		return isCommitted
	})
}
