package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-repeated-elections-beside-a-slow-disk-and-a-stale-replica.md.
func TestGroupElectsOneLeaderBesideASlowDiskAndAStaleReplica(t *testing.T) {
	const writeLatency = 24 * time.Second // Two syncs of 12 s.
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.getNode(3).syncDelay = writeLatency
	c.writeEverySecond(6)
	restore := c.copyDisk(1)
	c.writeEverySecond(1)
	restore()
	c.start(1)
	leaderTerms := map[uint64]bool{}
	c.advanceUntil(5*time.Minute, func() bool {
		if leaderID := c.findLeader(0); leaderID != 0 {
			leaderTerms[c.getReplica(leaderID, 0).store.term] = true
		}
		if r := c.getReplica(2, 0); r != nil && r.leadership != nil {
			leaderTerms[r.store.term] = true
		}
		return false
	})
	var violation error
	if len(leaderTerms) > 2 {
		violation = fmt.Errorf("%d terms had a leader within 5 minutes, expected at most 2", len(leaderTerms))
	}
	knownbug.Expect(t, violation)

	c.getNode(3).syncDelay = 0
	c.Advance(2 * writeLatency)
	c.write(0, 1)
}

// See "What remains" in journal/bug-slow-syncs-stop-cross-shard-commits.md.
func TestSlowLeaderKeepsItsLeadershipIfTheQuorumNeedsItsDisk(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.crash(3)
	c.writeEverySecond(10)
	require.EqualValues(t, 1, c.findLeader(0))
	term := c.getReplica(1, 0).store.term
	c.getNode(1).syncDelay = 3 * time.Second // Two syncs of 1.5 s.
	c.writeEverySecond(60)
	var violation error
	if lastTerm := c.getReplica(1, 0).store.term; lastTerm != term {
		violation = fmt.Errorf("the term rose from %d to %d, although each commit needs the disk of node 1", term, lastTerm)
	}
	knownbug.Expect(t, violation)
}
