package multiraft

import (
	"strings"
	"testing"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// Node 4 is a learner with values that node 1 lacks and cannot copy. Only an operator may discard them.
func TestForcedElectionDiscardsNoEntryOfALearnerThatServesNoCopy(t *testing.T) {
	c := startCluster(t, 1, Timing{}, 4, threeNodes)
	c.crash(1)
	c.write(0, 5)
	c.setPlacement(0, 1, 3, 4)
	c.waitUntil(time.Minute, func() bool { return c.getReplica(4, 0) != nil && c.getReplica(4, 0).store.commit > 5 })
	c.crash(2)
	c.wipe(3)
	c.start(1, 3)
	c.filter = func(message *wire.RaftMessage) bool { return !message.IsCatchUp }
	c.forceTrust(1)
	c.requireNoLeader()
	c.waitUntil(time.Minute, func() bool {
		return strings.Contains(c.getReplica(1, 0).explainWait(), "node 4 has later entries but is no voter")
	})

	c.wipe(4)
	c.start(4)
	c.discardValuesAfter(0)
	c.write(0, 1)
}
