package transport

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pacedLink joins two pacers whose clocks differ, and wrap around during a test.
type pacedLink struct {
	local, peer pacer
	now         time.Duration
}

func newPacedLink() *pacedLink { return &pacedLink{now: (math.MaxUint32 - 50_000) * time.Microsecond} }

// exchangeFrames sends count frames, each of which the peer answers after holdTime.
func (l *pacedLink) exchangeFrames(count int, roundTrip, holdTime time.Duration) {
	const peerOffset = 17 * time.Minute
	for range count {
		times := l.local.takeTimes(l.now)
		l.local.startLinger(l.now)
		l.now += roundTrip / 2
		l.peer.recordRead(times, l.now+peerOffset)
		l.now += holdTime
		times = l.peer.takeTimes(l.now + peerOffset)
		l.now += roundTrip / 2
		l.local.recordRead(times, l.now)
	}
}

func TestLingerFollowsTheQueueingDelayAtAnyDistance(t *testing.T) {
	const queueingDelay = 2 * time.Millisecond
	for _, distance := range []time.Duration{100 * time.Microsecond, 3 * time.Millisecond, 80 * time.Millisecond} {
		link := newPacedLink()
		link.exchangeFrames(10, distance, 0)
		link.exchangeFrames(100, distance, 30*time.Millisecond)
		require.Zero(t, link.local.linger, "neither distance nor a late response is a queueing delay")

		link.exchangeFrames(100, distance+queueingDelay, 0)
		require.InEpsilon(t, queueingDelay*lingerPercent/100, link.local.linger, 0.1)

		link.exchangeFrames(100, distance, 0)
		require.Zero(t, link.local.linger)
	}
}

func TestLingerIgnoresOneStallAndIsBounded(t *testing.T) {
	link := newPacedLink()
	link.exchangeFrames(10, time.Millisecond, 0)
	link.exchangeFrames(2, time.Second, 0)
	require.Less(t, link.local.linger, minLinger)
	link.exchangeFrames(200, time.Second, 0)
	require.Equal(t, maxLinger, link.local.linger)
}

func TestLingerEndsAfterAChangeOfThePath(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	link := newPacedLink()
	link.exchangeFrames(10, time.Millisecond, 0)
	link.exchangeFrames(int(minRoundTripLifetime/roundTrip)+200, roundTrip, 0)
	require.Zero(t, link.local.linger)
}

func TestIdleConnectionWritesTwiceWithoutLingering(t *testing.T) {
	p, now := pacer{linger: time.Millisecond}, time.Second
	p.startLinger(now)
	require.False(t, p.isLingering(now))
	p.startLinger(now)
	require.True(t, p.isLingering(now))
	require.False(t, p.isLingering(now+p.linger))
}
