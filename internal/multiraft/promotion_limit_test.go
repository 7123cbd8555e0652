package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-lagging-learner-is-never-promoted.md.
func TestDemotedReplicaThatLagsByOverTwoSecondsIsPromotedUnderLoad(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 3, threeNodes)
	c.crash(3)
	c.waitUntilDemoted()
	c.getNode(3).syncDelay = 2500 * time.Millisecond
	c.startSteadyWrites()
	c.start(3)
	isPromoted := func() bool { return len(c.getReplica(1, 0).applied.Demoted) == 0 }
	var violation error
	if !c.advanceUntil(time.Minute, isPromoted) {
		violation = errors.New("node 3 is still a learner after a minute")
	}
	knownbug.Expect(t, violation)

	c.getNode(3).syncDelay = 0
	c.waitUntil(time.Minute, isPromoted)
}
