package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestDistantNodeDeclinesLeadershipsWithHysteresis(t *testing.T) {
	scheduler, nodes := startNodes() // The other nodes have a round trip of 2 ms.
	for _, step := range []struct {
		sendDelay time.Duration
		expected  wire.HealthCondition
	}{
		{3500 * time.Microsecond, normal},
		{6 * time.Millisecond, cooldown},
		{3500 * time.Microsecond, cooldown},
		{time.Millisecond, normal},
	} {
		nodes[1].sendDelay = step.sendDelay
		scheduler.Advance(time.Minute)
		require.Equal(t, []wire.HealthCondition{normal, step.expected, normal}, listConditions(nodes[0]), "send delay %v", step.sendDelay)
	}
}

func TestFirstRoundTripsOfRestartedPeersAreNoReference(t *testing.T) {
	for length := range windowLength {
		window := slices.Repeat(distanceWindow{time.Microsecond}, length)
		require.False(t, distance.isExcessive(10*time.Millisecond, window.summarize().peak), "after %d ticks", length)
	}
}
