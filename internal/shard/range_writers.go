package shard

import (
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A write in the range of a turn has no conflict of its own, and its caller may have no retry loop. It therefore waits for
// the end of the turn. The holder may wait for that writer's locks in the range on another shard, whose leader then admits it here.
// See lock_wait_probes.go for its locks outside the range.

// excludeFromRangeTurns parks or refuses r, and returns true, if its prewrite writes in the range turn of a transaction
// that is older than ticket. A ticket of 0 is younger than all.
func (l *leader) excludeFromRangeTurns(r request, prewrite *wire.PrewriteRequest, ticket uint64) bool {
	for _, turn := range l.rangeTurns {
		if ticket != 0 && ticket <= turn.ticket {
			break
		}
		key := turn.findWrittenKey(prewrite)
		switch {
		case key == nil, turn.isAdmitted[prewrite.StartTs]:
			continue
		default:
			turn.isAdmitted[prewrite.StartTs] = false
			turn.parkedShards[prewrite.StartTs] = l.listOtherShards(prewrite.Participants)
			l.park(&turn.waiters, len(turn.waiters), r)
		}
		return true
	}
	return false
}

// requestAdmissions lets each transaction with an undecided lock in the ranges of turn pass that turn on its other shards.
// Each sweep repeats it, so a request may be lost, or precede the prewrite.
func (l *leader) requestAdmissions(turn *rangeTurn) {
	isRequested := map[*preparedTxn]bool{}
	for _, keyRange := range turn.ranges {
		for held := range l.locks.iterateRange(keyRange.Start, keyRange.End) {
			if held.txn.release != nil || isRequested[held.txn] {
				continue
			}
			isRequested[held.txn] = true
			for _, shard := range l.listOtherShards(held.txn.prewrite.Participants) {
				l.sendAdmission(shard, turn.ticket, held.txn.prewrite.StartTs)
			}
		}
	}
}

// sendAdmission lets the prewrite with startTS pass the turn of ticket on shard.
func (l *leader) sendAdmission(shard keyspace.GroupID, ticket uint64, startTS keyspace.Timestamp) {
	body := &wire.ReleaseTurnRequest{Ticket: ticket, AdmittedStartTs: startTS}
	l.config.Caller.Send(&wire.Request{Group: shard, Body: &wire.Request_ReleaseTurn{ReleaseTurn: body}})
}

// admitWaitingPrewrite wakes all waiters of the turn, because a parked prewrite may have dropped its body.
func (l *leader) admitWaitingPrewrite(release *wire.ReleaseTurnRequest) {
	turn, _ := l.findRangeTurn(release.Ticket)
	if turn == nil {
		return
	}
	if isAdmitted, hasWaited := turn.isAdmitted[release.AdmittedStartTs]; hasWaited && !isAdmitted {
		turn.isAdmitted[release.AdmittedStartTs] = true
		delete(turn.parkedShards, release.AdmittedStartTs)
		l.wake(&turn.waiters)
	}
}
