package shard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A transaction that scans a range conflicts on another key each time while others insert there, so no key's
// queue helps it. A range turn delays the writes of all younger transactions in its ranges.

// maxRangeTurnCount bounds the cost of checking a prewrite. The youngest turn above it ends.
const maxRangeTurnCount = 64

// rangeTurn is advisory, like a turnQueue. Turns may overlap, and their holders wait for no other turn, so
// waits for them form no cycle.
type rangeTurn struct {
	ticket    uint64
	attempt   uint32
	ranges    []*wire.KeyRange
	expiresAt time.Duration
	// acquires are the holder's requests, which wait for the writes that were admitted before the turn.
	acquires []request
	waiters  []request // The AcquireTurn and Prewrite requests of younger transactions for keys in ranges.
	// isAdmitted has the start timestamp of each prewrite that has waited, and is true if it may pass after all.
	isAdmitted map[keyspace.Timestamp]bool
	// parkedShards has the other participants of each prewrite that has waited and is not admitted.
	parkedShards map[keyspace.Timestamp][]keyspace.GroupID
	holders      []keyspace.Timestamp // The start timestamps of the transactions that may hold the turn.
}

func containsKey(keyRange *wire.KeyRange, key []byte) bool {
	return bytes.Compare(key, keyRange.Start) >= 0 && (len(keyRange.End) == 0 || bytes.Compare(key, keyRange.End) < 0)
}

// findMutation returns the first of the sorted mutations that is in keyRange, or nil.
func findMutation(mutations []*wire.Mutation, keyRange *wire.KeyRange) *wire.Mutation {
	index, _ := slices.BinarySearchFunc(mutations, keyRange.Start, func(m *wire.Mutation, key []byte) int { return bytes.Compare(m.Key, key) })
	if index < len(mutations) && containsKey(keyRange, mutations[index].Key) {
		return mutations[index]
	}
	return nil
}

func (t *rangeTurn) coversKey(key []byte) bool {
	return slices.ContainsFunc(t.ranges, func(keyRange *wire.KeyRange) bool { return containsKey(keyRange, key) })
}

// findWrittenKey returns a key of prewrite in the ranges of t, or nil.
func (t *rangeTurn) findWrittenKey(prewrite *wire.PrewriteRequest) []byte {
	for _, keyRange := range t.ranges {
		if mutation := findMutation(prewrite.GetMutations(), keyRange); mutation != nil {
			return mutation.Key
		}
	}
	return nil
}

// findRangeTurn returns the turn of ticket, or nil and the index at which it belongs.
func (l *leader) findRangeTurn(ticket uint64) (turn *rangeTurn, index int) {
	index, exists := slices.BinarySearchFunc(l.rangeTurns, ticket, func(turn *rangeTurn, ticket uint64) int { return cmp.Compare(turn.ticket, ticket) })
	if exists {
		turn = l.rangeTurns[index]
	}
	return turn, index
}

// startRangeTurn copies ranges, and returns the turn of acquire's ticket or nil. A repeated request does not extend it.
func (l *leader) startRangeTurn(acquire *wire.AcquireTurnRequest, ranges []*wire.KeyRange) *rangeTurn {
	turn, index := l.findRangeTurn(acquire.Ticket)
	switch {
	case turn != nil && turn.attempt >= acquire.Attempt:
		return turn
	case index == maxRangeTurnCount:
		return nil
	case turn == nil:
		turn = &rangeTurn{ticket: acquire.Ticket, isAdmitted: map[keyspace.Timestamp]bool{}, parkedShards: map[keyspace.Timestamp][]keyspace.GroupID{}}
		l.rangeTurns = slices.Insert(l.rangeTurns, index, turn)
	}
	l.counters.Turns++
	turn.attempt, turn.expiresAt, turn.ranges = acquire.Attempt, l.config.Loop.Now()+getTurnTimeout(acquire), cloneRanges(ranges)
	if len(l.rangeTurns) > maxRangeTurnCount {
		youngest := l.rangeTurns[maxRangeTurnCount]
		l.endRangeTurns(func(turn *rangeTurn) bool { return turn == youngest })
	}
	l.scheduleSweep()
	return turn
}

func (l *leader) acquireRangeTurn(r request, acquire *wire.AcquireTurnRequest) {
	current, _ := l.findRangeTurn(acquire.Ticket)
	isRepeat := current != nil && current.attempt >= acquire.Attempt
	if !isRepeat && !acquire.IsGranted && !l.rangePauses.tryStartTurn(acquire, l.config.Loop.Now()) {
		r.Fail(newConflictError(acquire.Ticket, acquire.Ranges[0].GetStart(), "starts a range that has had a turn recently"))
		return
	}
	if turn := l.startRangeTurn(acquire, acquire.Ranges); turn != nil && l.hasWriteInProgress(turn) {
		l.park(&turn.acquires, len(turn.acquires), r)
	} else {
		r.Reply(new(wire.Response))
	}
}

// hasWriteInProgress reports whether a write in the ranges of turn could still commit above a snapshot that is taken now.
func (l *leader) hasWriteInProgress(turn *rangeTurn) bool {
	for _, keyRange := range turn.ranges {
		for held := range l.locks.iterateRange(keyRange.Start, keyRange.End) {
			if held.txn.release == nil {
				return true
			}
		}
	}
	return slices.ContainsFunc(l.proposals.entries, func(entry *proposal) bool {
		return slices.ContainsFunc(entry.commands, func(command *wire.ShardCommand) bool { return turn.findWrittenKey(command.Prewrite) != nil })
	})
}

// waitForRangeTurn parks r and returns true if an older range turn would delay the write that acquire precedes.
func (l *leader) waitForRangeTurn(r request, acquire *wire.AcquireTurnRequest) bool {
	for _, turn := range l.rangeTurns {
		if turn.ticket < acquire.Ticket && turn.coversKey(acquire.Key) {
			l.park(&turn.waiters, len(turn.waiters), r)
			return true
		}
	}
	return false
}

// releaseRangeTurn ends the range turn that release names, or else its wait for another transaction's.
func (l *leader) releaseRangeTurn(release *wire.ReleaseTurnRequest) {
	if release.AdmittedStartTs != 0 {
		l.admitWaitingPrewrite(release)
		return
	}
	if len(release.Key) == 0 {
		l.endRangeTurns(func(turn *rangeTurn) bool { return turn.ticket == release.Ticket && turn.attempt <= release.Attempt })
		return
	}
	for _, turn := range l.rangeTurns {
		turn.waiters = slices.DeleteFunc(turn.waiters, func(r request) bool {
			acquire := r.Request.GetAcquireTurn()
			isReleased := acquire != nil && acquire.Ticket == release.Ticket && acquire.Attempt <= release.Attempt && bytes.Equal(acquire.Key, release.Key)
			if isReleased {
				l.withdrawWaiter(r, release)
			}
			return isReleased
		})
	}
}

func (l *leader) endRangeTurns(shouldEnd func(*rangeTurn) bool) {
	var waiters []request
	l.rangeTurns = slices.DeleteFunc(l.rangeTurns, func(turn *rangeTurn) bool {
		if !shouldEnd(turn) {
			return false
		}
		l.rangePauses.recordEnd(turn.ticket, l.config.Loop.Now())
		l.answerAcquires(turn)
		waiters = append(waiters, turn.waiters...)
		return true
	})
	slices.SortStableFunc(waiters, func(a, b request) int {
		return cmp.Compare(a.Request.GetAcquireTurn().GetTicket(), b.Request.GetAcquireTurn().GetTicket())
	})
	l.wake(&waiters)
}

func (l *leader) answerAcquires(turn *rangeTurn) {
	for _, r := range turn.acquires {
		r.Reply(new(wire.Response))
	}
	l.waiterCount -= len(turn.acquires)
	turn.acquires = nil
}

func (l *leader) sweepRangeTurns() {
	now := l.config.Loop.Now()
	l.endRangeTurns(func(turn *rangeTurn) bool { return turn.expiresAt <= now })
	for _, turn := range l.rangeTurns {
		if len(turn.acquires) > 0 && !l.hasWriteInProgress(turn) {
			l.answerAcquires(turn)
		}
		l.requestAdmissions(turn)
		l.probeLockWaits(turn)
		l.expireWaiters(&turn.acquires)
		l.expireWaiters(&turn.waiters)
	}
}
