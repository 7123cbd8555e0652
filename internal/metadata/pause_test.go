package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/wire"
)

func TestPauseOfTheLeaderExpiresNoPin(t *testing.T) {
	const pinnedTS, position = 5, 100
	r := startRetention(Settings{}.WithDefaults(), nil, testShardCount, 0)
	now := time.Duration(0)
	for ; now < time.Minute; now += time.Second {
		r.setPin(&wire.PinRequest{ClientId: 1, StartTs: pinnedTS}, now)
		r.advance(now, position, clusterversion.Latest)
	}
	now += time.Minute
	require.EqualValues(t, pinnedTS, r.advance(now, position, clusterversion.Latest).Watermarks.SafePoint)
	for range 10 {
		now += time.Second
		r.advance(now, position, clusterversion.Latest)
	}
	require.EqualValues(t, position, r.watermarks.SafePoint, "a pin that is not renewed after the pause expires")
}
