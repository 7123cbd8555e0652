package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	minSampleInterval = time.Millisecond
	// At maxSampleCount, the samples are thinned to intervals of 1/ageResolution of their age.
	maxSampleCount = 2048
	ageResolution  = 128
	maxSampleAge   = 2 * maxInferredDuration // Older samples become one.
)

// timestampHistory estimates the age of a start timestamp from when the leader first saw one as high. The
// estimates only select the transactions that get a turn.
type timestampHistory struct {
	samples         []timestampSample // Ascending in both fields.
	isOraclePending bool
}

// timestampSample holds the highest timestamp that was seen from seenAt until the next sample.
type timestampSample struct {
	ts     keyspace.Timestamp
	seenAt time.Duration
}

func (h *timestampHistory) recordTimestamp(ts keyspace.Timestamp, now time.Duration) {
	if count := len(h.samples); count > 0 {
		if last := &h.samples[count-1]; ts <= last.ts || now-last.seenAt < minSampleInterval {
			last.ts = max(last.ts, ts)
			return
		}
	}
	if len(h.samples) >= maxSampleCount {
		h.thinSamples(now)
	}
	h.samples = append(h.samples, timestampSample{ts, now})
}

func (h *timestampHistory) thinSamples(now time.Duration) {
	kept := h.samples[:1]
	for index, sample := range h.samples[1:] {
		last, endedAt := &kept[len(kept)-1], now
		if index+2 < len(h.samples) {
			endedAt = h.samples[index+2].seenAt
		}
		// The second bound keeps the errors of repeated merges from accumulating.
		isNear := sample.seenAt-last.seenAt < (now-sample.seenAt)/ageResolution && endedAt-last.seenAt <= 2*(now-endedAt)/ageResolution
		if isNear || now-sample.seenAt > maxSampleAge {
			last.ts = sample.ts
		} else {
			kept = append(kept, sample)
		}
	}
	h.samples = kept
}

// estimateAge returns bounds on the time since the oracle issued ts. They are far apart on an idle shard.
func (h *timestampHistory) estimateAge(ts keyspace.Timestamp, now time.Duration) (lower, upper time.Duration) {
	index, _ := slices.BinarySearchFunc(h.samples, ts, func(sample timestampSample, ts keyspace.Timestamp) int { return cmp.Compare(sample.ts, ts) })
	if upper = math.MaxInt64; index > 0 {
		upper = now - h.samples[index-1].seenAt
	}
	if index < len(h.samples) {
		lower = now - h.samples[index].seenAt
	}
	return lower, upper
}

// sampleOracle records a fresh timestamp, unless the latest sample is younger than interval.
func (l *leader) sampleOracle(interval time.Duration) {
	h := &l.timestamps
	if count := len(h.samples); h.isOraclePending || count > 0 && l.config.Loop.Now()-h.samples[count-1].seenAt < interval {
		return
	}
	h.isOraclePending = true
	l.config.Caller.GetTimestamp(0, oracleTimeout, func(ts keyspace.Timestamp, err *wire.Error) {
		if h.isOraclePending = false; err == nil {
			h.recordTimestamp(ts, l.config.Loop.Now())
		}
	})
}
