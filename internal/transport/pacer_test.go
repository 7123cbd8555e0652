package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateWriters advances now by 200 ms, in which each writer writes once per interval, or once
// per linger if that is longer.
func simulateWriters(p *pacer, now time.Time, writerCount int, interval time.Duration) time.Time {
	writers := make([]writerPacing, writerCount)
	for end := now.Add(200 * time.Millisecond); now.Before(end); now = now.Add(max(interval, p.duration)) {
		for index := range writers {
			p.countWrite(&writers[index], now)
		}
	}
	return now
}

func TestLingerFollowsTheLoad(t *testing.T) {
	p, now := newPacer(newNearLimits(20_000)), time.Unix(0, 0)
	for _, step := range []struct {
		writerCount        int
		interval, expected time.Duration
	}{
		{3, time.Millisecond, 0},
		{3, 10 * time.Microsecond, 3 * p.lingerPerWriter},
		{128, 400 * time.Microsecond, p.maxLinger},
		{128, 20 * time.Millisecond, 0},
	} {
		now = simulateWriters(p, now, step.writerCount, step.interval)
		require.Equal(t, step.expected, p.duration, "%+v", step)
	}

	p = newPacer(newNearLimits(60_000))
	simulateWriters(p, now, 30, 10*time.Microsecond)
	require.InEpsilon(t, 500*time.Microsecond, p.duration, 0.1)
}

func TestDistantLingerFollowsTheLoadAndTheRoundTrip(t *testing.T) {
	p, now := newPacer(distantLimits), time.Unix(0, 0)
	now = simulateWriters(p, now, 128, 100*time.Millisecond)
	require.Zero(t, p.duration)

	for range 3 {
		now = simulateWriters(p, now, 128, time.Millisecond)
	}
	require.Equal(t, distantLimits.maxLinger, p.duration)
	writer := writerPacing{roundTrip: distantRoundTrip}
	p.recordWrite(&writer, now)
	require.Equal(t, maxLingerRoundTrips*distantRoundTrip, writer.lingerEnd.Sub(now))
}
