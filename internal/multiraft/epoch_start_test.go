package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// winForcedElection recovers the rebooted node 2 while node 3 is down. It returns the winner before its first entry is synced.
func (c *testCluster) winForcedElection() (winnerID uint32) {
	c.write(0, 3)
	c.waitUntilConverged()
	c.kill(3)
	c.crash(2)
	c.start(2)
	c.requireNoLeader()
	c.getNode(1).syncDelay, c.getNode(2).syncDelay = 40*time.Millisecond, 40*time.Millisecond
	c.forceTrust(2)
	c.waitUntil(time.Minute, func() bool {
		for id := uint32(1); id <= 2; id++ {
			if c.getReplica(id, 0).leadership != nil {
				winnerID = id
			}
		}
		return winnerID != 0
	})
	return winnerID
}

func TestGroupResumesAfterACrashOfTheWinnerOfAForcedElection(t *testing.T) {
	for name, stopNode := range map[string]func(*testCluster, ...uint32){"killed": (*testCluster).kill, "rebooted": (*testCluster).crash} {
		for delay := time.Duration(0); delay <= 150*time.Millisecond; delay += 15 * time.Millisecond {
			t.Run(fmt.Sprintf("%s after %v", name, delay), func(t *testing.T) {
				for seed := range uint64(5) {
					c := startCluster(t, seed, Timing{}, 3, threeNodes)
					winnerID := c.winForcedElection()
					c.Advance(delay)
					stopNode(c, winnerID)
					c.start(winnerID, 3)
					c.write(0, 1)
					c.waitUntilConverged()
					require.Len(t, c.histories[0], 4)
				}
			})
		}
	}
}

// Without its epoch, the first entry would let a stale log win an ordinary election and supersede no replica.
func TestFirstEntryOfAForcedLeaderIsStoredAndSentOnlyWithItsEpoch(t *testing.T) {
	for delay := time.Duration(0); delay <= 60*time.Millisecond; delay += 5 * time.Millisecond {
		for seed := range uint64(5) {
			c := startCluster(t, seed, Timing{}, 3, threeNodes)
			c.filter = func(message *wire.RaftMessage) bool {
				if message.Type == wire.RaftMessageType_RAFT_APPEND {
					require.Equal(t, recovery.GetEpoch(message.Term), message.Epoch)
				}
				return true
			}
			winnerID := c.winForcedElection()
			c.Advance(delay)
			c.crash(winnerID)
			c.getNode(winnerID).isIsolated = true
			c.start(winnerID)
			c.waitUntil(time.Second, func() bool { return c.getReplica(winnerID, 0) != nil })
			r := c.getReplica(winnerID, 0)
			require.Equal(t, recovery.GetEpoch(r.store.lastTerm()), r.recovery.GetFence().Epoch, "seed %d, delay %v", seed, delay)
		}
	}
}
