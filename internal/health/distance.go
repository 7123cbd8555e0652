package health

import (
	"slices"
	"time"
)

// distanceLength is the number of ticks that a distanceWindow covers.
const distanceLength = 5 * windowLength

// distanceWindow holds the round trip to the median peer at each of the latest ticks, the oldest first.
type distanceWindow []time.Duration

func (w *distanceWindow) recordTick(peers []*peer) {
	var roundTrips []time.Duration
	for _, p := range peers {
		if p.isReachable() && p.latestRoundTrip > 0 {
			roundTrips = append(roundTrips, p.latestRoundTrip)
		}
	}
	if *w = append(*w, computeLowerMedian(roundTrips)); len(*w) > distanceLength {
		*w = slices.Delete(*w, 0, 1)
	}
}

// summarize orders the medians of the whole window and of its end. When all round trips change together, each
// node's peak thus rises before, and falls after, the sustained value of any other.
func (w distanceWindow) summarize() summary {
	if len(w) < windowLength {
		return summary{peak: saturatedPeak} // The median of a restarted node's first samples may be far too low for a reference.
	}
	recent := computeLowerMedian(slices.Clone(w[max(0, len(w)-windowLength):]))
	if len(w) <= distanceLength/2 {
		return summary{peak: recent}
	}
	overall := computeLowerMedian(slices.Clone(w))
	return summary{sustained: min(recent, overall), peak: max(recent, overall)}
}

// countTransitTicks returns the latest round trip to the median peer, in ticks, up to half a window.
func (m *Monitor) countTransitTicks() int {
	return min(int(m.distances[len(m.distances)-1]/m.config.Interval), windowLength/2)
}

// maxReportAgeTicks leaves the time to confirm a delay before it has left the window.
const maxReportAgeTicks = windowLength - briefIntervalCount - confirmationTicks

// countReportAgeTicks returns an upper bound of the age of the median peer's report. Unlike the latest round
// trip, it grows from the moment at which the round trips rise.
func (m *Monitor) countReportAgeTicks(now time.Duration) int {
	var ages []time.Duration
	for _, p := range m.peers {
		if p.hasResponded && p.unansweredTicks <= windowLength {
			ages = append(ages, now-p.answeredSentAt)
		}
	}
	// Rounding, and the phase of the peer's ticks, hide up to one tick each. A report of the current tick needs no allowance.
	ticks := int(computeLowerMedian(ages) / m.config.Interval)
	return min(ticks+min(ticks, 2), maxReportAgeTicks)
}
