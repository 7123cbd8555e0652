package waitqueue

import (
	"cmp"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
)

const (
	minSampleInterval = time.Millisecond
	// At maxSampleCount, the samples are thinned to intervals of 1/AgeResolution of their age, which leaves under 700.
	maxSampleCount = 1024
	// AgeResolution is the inverse of the relative error that thinning adds to an age.
	AgeResolution = 32
)

// AgeTable estimates the age of a start timestamp from when the leader first saw one as high. The zero value is empty.
type AgeTable struct {
	samples []ageSample // Ascending in both fields.
}

type ageSample struct {
	ts     keyspace.Timestamp
	seenAt time.Duration
}

// RecordTimestamp records that the oracle has reached ts.
func (t *AgeTable) RecordTimestamp(ts keyspace.Timestamp, now time.Duration) {
	if count := len(t.samples); count > 0 {
		if last := &t.samples[count-1]; ts <= last.ts || now-last.seenAt < minSampleInterval {
			last.ts = max(last.ts, ts)
			return
		}
	}
	if len(t.samples) >= maxSampleCount {
		t.thinSamples(now)
	}
	t.samples = append(t.samples, ageSample{ts, now})
}

// thinSamples removes each sample whose neighbors are close. Its timestamps then count as seen at the next one.
func (t *AgeTable) thinSamples(now time.Duration) {
	kept, last := t.samples[:1], len(t.samples)-1
	for index := 1; index < last; index++ {
		previous, next := kept[len(kept)-1], t.samples[index+1]
		if age := now - next.seenAt; next.seenAt-previous.seenAt > age/AgeResolution && age < maxLoopTime {
			kept = append(kept, t.samples[index])
		}
	}
	kept = append(kept, t.samples[last])
	t.samples = kept
}

// EstimateAge returns a lower bound on the time since the oracle issued ts, within minSampleInterval. It is close if
// the shard has served a read at ts, or was busy.
func (t *AgeTable) EstimateAge(ts keyspace.Timestamp, now time.Duration) time.Duration {
	index, _ := slices.BinarySearchFunc(t.samples, ts, func(sample ageSample, ts keyspace.Timestamp) int { return cmp.Compare(sample.ts, ts) })
	if index == len(t.samples) {
		return 0
	}
	return now - t.samples[index].seenAt
}
