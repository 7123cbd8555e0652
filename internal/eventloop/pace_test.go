package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPaceFollowsTheLoad(t *testing.T) {
	light, serial, parallel := pace{overlapDelay: lightOverlapDelay}, pace{overlapDelay: serialOverlapDelay}, pace{}
	every := func(interval time.Duration) pace { return pace{interval, interval} }
	for name, test := range map[string]struct {
		load     tickLoad
		expected pace
	}{
		"idle":                         {tickLoad{}, light},
		"one worker":                   {tickLoad{requestRate: 600, senderCount: 1}, light},
		"bulk load or follower":        {tickLoad{requestRate: 100, inputRate: 50 << 20}, serial},
		"one busy sender":              {tickLoad{requestRate: 100_000, senderCount: 1}, parallel},
		"few requests of many senders": {tickLoad{requestRate: 9_000, senderCount: 500}, parallel},
		"few requests under pressure":  {tickLoad{9_000, 1, maxPressure, 0}, serial},
		"slight pressure":              {tickLoad{50_000, 1, 1, 0}, serial},
		"twelve busy senders":          {tickLoad{50_000, 12, 0, 0}, every(12 * intervalPerSender)},
		"many busy senders":            {tickLoad{50_000, 500, 0, 0}, every(baseLimit)},
		"many senders under pressure":  {tickLoad{50_000, 500, maxPressure, 0}, every(maxInterval)},
		"half the rate":                {tickLoad{16_000, 500, maxPressure, 0}, every(maxInterval / 2)},
	} {
		require.Equal(t, test.expected, selectPace(test.load), name)
	}
}

func TestRareSendersHardlyCount(t *testing.T) {
	var meter loadMeter
	senders := make([]senderLoad, 50)
	for window := range time.Duration(2) {
		for index := range senders {
			meter.recordRequests(&senders[index], 1)
		}
		for index := range 4000 {
			meter.recordRequests(&senders[index%4], 2)
		}
		_, hasEnded := meter.tryEndWindow((window+1)*loadWindow - 1)
		require.False(t, hasEnded)
		load, hasEnded := meter.tryEndWindow((window + 1) * loadWindow)
		require.True(t, hasEnded)
		require.InDelta(t, 80_500, load.requestRate, 1)
		require.InDelta(t, 4, load.senderCount, 0.1)
	}
}

func TestPressureChangesByOneLevelPerSample(t *testing.T) {
	var gauge pressureGauge
	recordSamples := func(count int, utilization float64) int {
		for range count {
			gauge.recordSample(utilization)
		}
		return int(gauge.level.Load())
	}
	require.Equal(t, 2, recordSamples(2, 1))
	require.Equal(t, 2, recordSamples(5, (lowUtilization+highUtilization)/2))
	require.Equal(t, maxPressure, recordSamples(2*maxPressure, 1))
	require.Equal(t, maxPressure-1, recordSamples(1, 0))
	require.Zero(t, recordSamples(2*maxPressure, 0))
}
