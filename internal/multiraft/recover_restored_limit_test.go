package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/test/knownbug"
)

// Node 3 has restarted, so it has forgotten the clock of node 2, and the group elects no leader. The operator confirms
// node 3 truthfully. See journal/bug-recover-trusts-a-restored-process.md.
func TestRecoveryCountsNoFollowerWhoseRestoreNoClockShows(t *testing.T) {
	for _, test := range []struct {
		kind       string
		lostTime   time.Duration
		isDetected bool
	}{
		{"clock jumps", time.Minute, true},
		{"generation changes", time.Second, true},
		{"clock jumps", time.Second, false},
		{"clock continues", time.Minute, false},
	} {
		t.Run(fmt.Sprint(test.kind, " ", test.lostTime), func(t *testing.T) {
			c, snapshot := startClusterWithSnapshot(t, func(c *testCluster) { c.getNode(3).isIsolated = true })
			c.write(0, 1)
			c.crash(1, 2, 3)
			c.Advance(test.lostTime)
			c.restoreProcess(2, snapshot, test.kind)
			c.getNode(3).isIsolated = false
			c.start(3)
			c.requireNoLeader()

			restored := c.getReplica(2, 0)
			plan := generation.PlanGroup([]generation.Replica{
				{ReplicaLog: restored.describeLog(), IsCurrent: restored.recovery.IsTrusted()},
				{ReplicaLog: c.getReplica(3, 0).describeLog(), IsCurrent: true},
			})
			var violation error
			if plan.IsLossless {
				violation = errors.New("the plan is lossless, but no survivor has the last acknowledged write")
			}
			if test.isDetected {
				require.NoError(t, violation)
			} else {
				knownbug.Expect(t, violation)
			}
		})
	}
}
