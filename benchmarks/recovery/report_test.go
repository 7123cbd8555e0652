package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/bench"
)

func TestRecoveryEndsWithTheLastDegradedInterval(t *testing.T) {
	const startUnix, durationSeconds, faultEndSecond = 1000, 20, 5
	for name, test := range map[string]struct {
		second       float64
		degraded     bench.Interval
		expectedTime time.Duration
		hasRecovered bool
	}{
		"failure during the fault": {3, bench.Interval{TxnPerSecond: 1, Failed: 1}, 0, true},
		"failure":                  {7, bench.Interval{TxnPerSecond: 1, Failed: 1}, 2500 * time.Millisecond, true},
		"no commit":                {8, bench.Interval{}, 3500 * time.Millisecond, true},
		"backlog":                  {9, bench.Interval{TxnPerSecond: 1, P50Milliseconds: 501}, 4500 * time.Millisecond, true},
		"failure at the end":       {18, bench.Interval{TxnPerSecond: 1, Failed: 1}, 13500 * time.Millisecond, false},
		"no commit after the load": {20, bench.Interval{}, 0, true},
	} {
		m := measurement{start: time.Unix(startUnix, 0), faultEnd: time.Unix(startUnix+faultEndSecond, 0)}
		m.result.DurationSeconds = durationSeconds
		for second := 0.0; second <= durationSeconds; second += seriesInterval.Seconds() {
			interval := bench.Interval{TxnPerSecond: 1}
			if second == test.second {
				interval = test.degraded
			}
			interval.StartUnix = startUnix + second
			m.result.Series = append(m.result.Series, interval)
		}
		recoveryTime, hasRecovered := m.findRecoveryTime()
		require.Equal(t, test.expectedTime, recoveryTime, name)
		require.Equal(t, test.hasRecovered, hasRecovered, name)
	}
}
