package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The campaigns that precede the return of node 3 have no relay.
func TestVotersBehindABlockedLinkElectSoonAfterTheirRelayReturns(t *testing.T) {
	for seed := range uint64(10) {
		c := startCluster(t, seed, Timing{}, 3, threeNodes)
		c.crash(3)
		c.waitUntilDemoted()
		c.blockLinks(func(fromID, toID uint32) bool { return fromID != 3 && toID != 3 })
		c.Advance(5*time.Second + c.drawDelay(time.Second))
		c.start(3)
		start := c.Now()
		c.write(0, 1)
		require.Less(t, c.Now()-start, 3*time.Second, "seed %d", seed)
	}
}
