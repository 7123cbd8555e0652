package oracleclock

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/continuity"
)

func TestNoTimeMatchesBeforeAndAfterALoss(t *testing.T) {
	for _, origin := range []Time{100, 1 << 31, math.MaxUint32 - 100} {
		var clock Clock
		clock.Set(origin, time.Hour)
		require.True(t, clock.Matches(clock.Read(2*time.Hour), 2*time.Hour+900*time.Millisecond))
		for sentAt := origin - 5000; sentAt != origin+5000; sentAt++ {
			require.False(t, clock.Matches(sentAt, time.Hour) && clock.Matches(sentAt+Time((continuity.MaxGap-MaxDelay).Milliseconds()), time.Hour))
		}
	}
}

func TestUnknownTimeMatchesNothing(t *testing.T) {
	var clock Clock
	clock.Set(Unknown, 0)
	require.Equal(t, Unknown, clock.Read(time.Second))
	require.False(t, clock.Matches(2, 0))
	clock.Set(2, 0)
	require.False(t, clock.Matches(Unknown, 0))
	require.False(t, clock.Matches(Absent, 0))
}
