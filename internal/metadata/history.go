package metadata

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// samplesPerDelay bounds the length of a history, and the excess of its delay to 1/32.
const samplesPerDelay = 32

// history delays a rising timestamp.
type history struct {
	delay time.Duration
	// Invariant: in ascending order, and only the first may be older than delay. The samples are
	// immutable.
	samples []*wire.TimestampSample
}

// advance records that the timestamp is current at clock, and returns a value that it had at least
// delay ago, or 0 if the history is shorter.
func (h *history) advance(clock time.Duration, current keyspace.Timestamp) keyspace.Timestamp {
	getAge := func(index int) time.Duration { return clock - time.Duration(h.samples[index].ClockNs) }
	if last := len(h.samples) - 1; last < 0 || current > h.samples[last].Ts && getAge(last) >= h.delay/samplesPerDelay {
		h.samples = append(slices.Clip(h.samples), &wire.TimestampSample{ClockNs: int64(clock), Ts: current})
	}
	for len(h.samples) > 1 && getAge(1) >= h.delay {
		h.samples = h.samples[1:]
	}
	if getAge(0) < h.delay {
		return 0
	}
	return h.samples[0].Ts
}
