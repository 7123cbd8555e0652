package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// A range turn delays all writers of its ranges, so a pause follows it, in which scanners run without one.

const (
	// rangePauseFactor is the ratio of the time between the starts of two overlapping range turns to the duration of the first.
	rangePauseFactor = 8
	// maxRangePauseCount bounds the cost of a request. Further ranges get no turn until a pause has ended.
	maxRangePauseCount = 1024
)

// rangePause begins with a turn. Invariant: it is not removed while that turn lasts.
type rangePause struct {
	ranges            []*wire.KeyRange
	ticket            uint64 // Of the turn, or 0 once that has ended.
	startedAt, endsAt time.Duration
	// nextTicket is the oldest that was refused. Younger ones get no turn in ranges or nextRanges before nextExpiresAt,
	// by which its next attempt is due. The pauses of narrower ranges in nextRanges would otherwise never all be over.
	nextTicket    uint64
	nextRanges    []*wire.KeyRange
	nextExpiresAt time.Duration
}

// rangePauseTable holds the pauses of a leader. The zero value is empty.
type rangePauseTable struct {
	pauses []*rangePause
}

func haveOverlap(ranges, others []*wire.KeyRange) bool {
	startsBeforeEnd := func(a, b *wire.KeyRange) bool {
		return len(b.GetEnd()) == 0 || bytes.Compare(a.GetStart(), b.GetEnd()) < 0
	}
	return slices.ContainsFunc(ranges, func(a *wire.KeyRange) bool {
		return slices.ContainsFunc(others, func(b *wire.KeyRange) bool { return startsBeforeEnd(a, b) && startsBeforeEnd(b, a) })
	})
}

func cloneRanges(ranges []*wire.KeyRange) (clones []*wire.KeyRange) {
	for _, keyRange := range ranges {
		clones = append(clones, keyRange.CloneVT())
	}
	return clones
}

// tryStartTurn records the turn that acquire requests, or returns false if it overlaps a pause or an older ticket is next.
func (t *rangePauseTable) tryStartTurn(acquire *wire.AcquireTurnRequest, now time.Duration) bool {
	t.pauses = slices.DeleteFunc(t.pauses, func(p *rangePause) bool { return max(p.endsAt, p.nextExpiresAt) <= now })
	isAllowed, timeout := len(t.pauses) < maxRangePauseCount, getTurnTimeout(acquire)
	for _, p := range t.pauses {
		isNext := p.nextExpiresAt <= now || acquire.Ticket <= p.nextTicket
		if !haveOverlap(p.ranges, acquire.Ranges) {
			isAllowed = isAllowed && (isNext || !haveOverlap(p.nextRanges, acquire.Ranges))
			continue
		}
		if isNext && now < p.endsAt {
			p.nextTicket, p.nextRanges, p.nextExpiresAt = acquire.Ticket, cloneRanges(acquire.Ranges), now+2*timeout
		}
		isAllowed = isAllowed && isNext && now >= p.endsAt
	}
	if !isAllowed {
		return false
	}
	t.pauses = slices.DeleteFunc(t.pauses, func(p *rangePause) bool { return haveOverlap(p.ranges, acquire.Ranges) })
	pause := &rangePause{ranges: cloneRanges(acquire.Ranges), ticket: acquire.Ticket, startedAt: now, endsAt: now + rangePauseFactor*timeout}
	t.pauses = append(t.pauses, pause)
	return true
}

// recordEnd shortens the pause of the turn of ticket, if that has ended before its timeout.
func (t *rangePauseTable) recordEnd(ticket uint64, now time.Duration) {
	for _, p := range t.pauses {
		if p.ticket == ticket {
			p.ticket, p.endsAt = 0, min(p.endsAt, p.startedAt+rangePauseFactor*(now-p.startedAt))
		}
	}
}
