package state

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// maxLateAbortCount bounds the size of lateAborts. Above it, some records are kept longer than required.
const maxLateAbortCount = 256

// lateAborts keeps the record of a transaction that was aborted below the safe point without a prepared record,
// which would have held back the horizon. The horizon exceeds that safe point only after the abort, so the
// outcome horizon does so at least one outcome retention later. See wire.ShardState.LateAborts.
type lateAborts []*wire.LateAbort

// add requires that safePoint is at least that of all earlier calls.
func (a *lateAborts) add(startTS, safePoint keyspace.Timestamp) {
	entries := slices.DeleteFunc(*a, func(entry *wire.LateAbort) bool { return entry.StartTs >= startTS })
	if len(entries) == 0 || entries[len(entries)-1].SafePoint < safePoint {
		entries = append(entries, &wire.LateAbort{StartTs: startTS, SafePoint: safePoint})
	}
	if *a = entries; len(entries) > maxLateAbortCount {
		a.mergeClosestEntries()
	}
}

func (a *lateAborts) mergeClosestEntries() {
	entries, closest := *a, 0
	getDistance := func(index int) keyspace.Timestamp { return entries[index+1].SafePoint - entries[index].SafePoint }
	for index := range len(entries) - 1 {
		if getDistance(index) < getDistance(closest) {
			closest = index
		}
	}
	entries[closest].SafePoint = entries[closest+1].SafePoint
	*a = slices.Delete(entries, closest+1, closest+2)
}

// expire removes the entries that outcomeHorizon has passed, and returns the start timestamp below which
// primary records may be dropped.
func (a *lateAborts) expire(outcomeHorizon keyspace.Timestamp) keyspace.Timestamp {
	if *a = slices.DeleteFunc(*a, func(entry *wire.LateAbort) bool { return entry.SafePoint < outcomeHorizon }); len(*a) > 0 {
		return min(outcomeHorizon, (*a)[0].StartTs)
	}
	return outcomeHorizon
}
