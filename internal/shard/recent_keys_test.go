package shard

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// unrelatedLoad has conflicts on keyRate new keys per second, each in failureCount consecutive attempts of duration.
type unrelatedLoad struct {
	keyRate, failureCount int
	duration              time.Duration
}

// countAttemptsUntilTurn returns the number of failures after which the series of a loop beside load needs a turn,
// or maxAttemptCount + 1.
func countAttemptsUntilTurn(t *testing.T, load unrelatedLoad, duration, delay time.Duration, maxAttemptCount int) int {
	var table seriesTable
	ticket, now := uint64(0), time.Hour
	recordFailure := func(key []byte, duration, failedAt time.Duration) *retrySeries {
		ticket++
		return table.getKey(key, now).recordFailure(ticket, duration, failedAt).series
	}
	runLoad := func(interval time.Duration) {
		for end := now + interval; now < end; now += time.Second / time.Duration(load.keyRate) {
			key := binary.LittleEndian.AppendUint64(nil, ticket)
			for index := range load.failureCount {
				recordFailure(key, load.duration, now-time.Duration(load.failureCount-1-index)*load.duration)
			}
		}
		require.LessOrEqual(t, len(table.keys.byKeyHash), maxRecentKeyCount)
	}
	runLoad(time.Minute)
	for index := range maxAttemptCount {
		if runLoad(delay + duration); recordFailure([]byte("counter"), duration, now).needsTurn() {
			return index + 1
		}
	}
	return maxAttemptCount + 1
}

func TestSeriesOutlastsFailuresOnUnrelatedKeys(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		load            unrelatedLoad
		duration, delay time.Duration
		maxAttemptCount int
	}{
		{unrelatedLoad{500, 1, 10 * ms}, 2500 * ms, 0, 6},
		{unrelatedLoad{5000, 1, 10 * ms}, 2500 * ms, 0, 6},
		{unrelatedLoad{500, 1, 10 * ms}, time.Minute, 0, 6},
		{unrelatedLoad{1000, 3, 10 * ms}, 2500 * ms, 0, 6},
		{unrelatedLoad{500, 1, 10 * ms}, time.Second, 10 * time.Second, 12},
		// The first failure of these loops has no more weight than the unrelated ones.
		{unrelatedLoad{500, 1, 2500 * ms}, 2500 * ms, 0, 100},
		{unrelatedLoad{500, 1, 100 * ms}, 100 * ms, 5 * time.Second, 100},
	} {
		t.Run(fmt.Sprint(test.load, test.duration, test.delay), func(t *testing.T) {
			t.Parallel()
			attemptCount := countAttemptsUntilTurn(t, test.load, test.duration, test.delay, test.maxAttemptCount)
			t.Logf("%d attempts", attemptCount)
			require.LessOrEqual(t, attemptCount, test.maxAttemptCount)
		})
	}
}

func TestEvictionKeepsTheNewestKeysWhateverTheirWeight(t *testing.T) {
	var table recentKeyTable[openTurn]
	recordRequest := func(index int, now time.Duration) (*openTurn, bool) {
		return table.recordRequest(fmt.Append(nil, index), now, time.Hour)
	}
	for index := range maxRecentKeyCount + 1 {
		if turn, _ := recordRequest(index, time.Duration(index)); index < maxRecentKeyCount-newestKeyCount {
			turn.timeout = maxOpenTurnTimeout
		}
	}
	require.Len(t, table.byKeyHash, newestKeyCount+sampledKeyCount+1)
	for index := maxRecentKeyCount - newestKeyCount; index <= maxRecentKeyCount; index++ {
		_, isRepeat := recordRequest(index, time.Second)
		require.True(t, isRepeat, "key %d was evicted", index)
	}
}
