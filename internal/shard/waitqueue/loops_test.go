package waitqueue

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestAgesStayPreciseWithinTheirMemory(t *testing.T) {
	var table AgeTable
	const interval = 3 * time.Millisecond
	for now := interval; now <= 2*maxLoopTime; now += interval {
		table.RecordTimestamp(uint64(now), now)
		require.LessOrEqual(t, len(table.samples), maxSampleCount)
	}
	for age := interval; age < maxLoopTime; age *= 2 {
		estimate := table.EstimateAge(uint64(2*maxLoopTime-age), 2*maxLoopTime)
		require.LessOrEqual(t, estimate, age)
		require.GreaterOrEqual(t, estimate, age-age/AgeResolution-interval)
	}
}

// countAttemptsUntilEntry returns the number of conflicts after which a loop gets an entry, or 0 if 100 do not suffice.
func countAttemptsUntilEntry(duration time.Duration, getDelay func() time.Duration, isRetracted bool) int {
	var table LoopTable
	var now time.Duration
	for count := 1; count <= 100; count++ {
		now += getDelay() + duration
		if table.RecordConflict([]byte("k"), FailedAttempt{StartTS: uint64(now), FailedAt: now + time.Hour, Duration: duration}, 0, now) != nil {
			return count
		}
		if isRetracted {
			table.RemoveLoop([]byte("k"), uint64(now))
		}
	}
	return 0
}

func TestOnlyARegularLoopWithoutAPriorityGetsAnEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	getFixedDelay := func() time.Duration { return 10 * time.Millisecond }
	drawDelay := func(bound time.Duration) func() time.Duration {
		return func() time.Duration { return time.Duration(random.Int64N(int64(bound))) }
	}
	require.Equal(t, 8, countAttemptsUntilEntry(20*time.Second, getFixedDelay, false))
	require.Positive(t, countAttemptsUntilEntry(300*time.Millisecond, drawDelay(time.Second), false))
	require.Zero(t, countAttemptsUntilEntry(20*time.Second, getFixedDelay, true))
	require.Zero(t, countAttemptsUntilEntry(5*time.Second, drawDelay(6*time.Second), false))
}

func TestLoopTableIsBounded(t *testing.T) {
	var table LoopTable
	for index := range time.Duration(3 * maxLoopKeyCount) {
		attempt := FailedAttempt{StartTS: uint64(index), FailedAt: index, Duration: time.Second}
		table.RecordConflict(fmt.Append(nil, index), attempt, 0, index)
		table.RecordConflict([]byte("k"), attempt, 0, index)
	}
	require.LessOrEqual(t, len(table.byKeyHash), maxLoopKeyCount)
	require.LessOrEqual(t, len(table.findOrAddKey([]byte("k"), 0).loops), maxSimilarLoopCount)
}

func TestInferredEntryAdmitsOnlyAnAttemptLikeTheFailedOne(t *testing.T) {
	var q Queue[struct{}]
	spans := []*wire.Span{{Key: []byte("k")}, {Mode: wire.SpanMode_SPAN_MODE_READ, Range: &wire.KeyRange{Start: []byte("r"), End: []byte("s")}}}
	_, err := q.Add(&wire.AcquireSpansRequest{Priority: 7, Spans: spans, Loop: &wire.InferredLoop{MaxAgeMs: 1350}}, 0)
	require.NoError(t, err)
	q.SetMinAge(7, time.Second)
	admitWrite := func(startTS uint64, key string, age time.Duration) uint64 {
		return q.AdmitPrewrite(&wire.PrewriteRequest{StartTs: startTS, Mutations: []*wire.Mutation{{Key: []byte(key)}}}, age, 1100*time.Millisecond)
	}
	require.Zero(t, admitWrite(10, "k", 500*time.Millisecond))
	require.Zero(t, admitWrite(10, "k", time.Second), "it has only waited")
	require.Zero(t, admitWrite(11, "k", 2*time.Second))
	require.Zero(t, admitWrite(14, "k", 1200*time.Millisecond), "it began before the entry")
	require.Zero(t, admitWrite(12, "r1", time.Second), "the loop only reads the range")
	require.EqualValues(t, 7, admitWrite(13, "k", time.Second))
	require.NotNil(t, q.FindAdmission(13))
	q.Remove(7, 0, 0)
	require.Empty(t, q.ListInferences())
}
