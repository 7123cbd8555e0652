package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/oracle"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

func (c *cluster) recoverNode(number int, unixTimeMs uint64) *wire.Error {
	return c.callNode(number, newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Recover{Recover: &wire.RecoverRequest{UnixTimeMs: unixTimeMs}}})).Error
}

// recoverFromFirstNode loses the nodes 2 and 3, and recovers the stopped node 1.
func (c *cluster) recoverFromFirstNode() {
	c.stopNode(2)
	c.stopNode(3)
	require.NoError(c.t, c.startNode(3, nil))
	c.restartNode(1)
	c.scheduler.Advance(5 * time.Second)
	require.Nil(c.t, c.recoverNode(1, 0))
	c.waitForStatus(func(*wire.ClusterStatus) bool { return true })
}

func TestOracleRepeatsNoTimestampAfterARecovery(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(1)
	for range 3 {
		request := newTimestampRequest()
		request.GetGetTimestamps().Above = c.getTimestamp() + oracle.MaxJump/2
		require.Nil(t, c.callLeader(request).Error)
	}
	lastLostTS := c.getTimestamp()
	c.recoverFromFirstNode()
	require.Greater(t, c.getTimestamp(), lastLostTS)
}

func TestRecoveryRepeatsNoNodeIDOrMapVersion(t *testing.T) {
	for _, isAddedNodeDown := range []bool{false, true} {
		t.Run(fmt.Sprintf("added node is down: %t", isAddedNodeDown), func(t *testing.T) {
			c := startCluster(t, 3, 1, Config{})
			c.stopNode(1)
			c.config.Join = []string{getAddress(2), getAddress(1)}
			require.NoError(t, c.startNode(4, nil))
			c.waitUntil(time.Millisecond, func() bool { return c.getNode(4).GetStatus().Report.NodeId == 4 })
			lostVersion := c.getNode(4).ClusterMap().Version
			if isAddedNodeDown {
				c.stopNode(4)
			}
			c.recoverFromFirstNode()
			require.Greater(t, c.getStatus().MapVersion, lostVersion)

			require.NoError(t, c.startNode(5, nil))
			c.waitUntil(time.Millisecond, func() bool { return c.getNode(5).GetStatus().Report.NodeId != 0 })
			require.Greater(t, c.getNode(5).GetStatus().Report.NodeId, uint32(4))
			c.restartNode(4)
			c.restartNode(2)
			c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Ready && len(status.Nodes) == 5 })
			require.EqualValues(t, 4, placement.FindAddress(c.getNode(1).ClusterMap(), getAddress(4)).GetId())
			c.restartNode(4)
		})
	}
}

func TestRecoverRefusesAClockThatWouldOverflowTheTerm(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, c.recoverNode(1, recovery.MaxUnixTimeMs+1).GetCode())
	require.Nil(t, c.recoverNode(1, recovery.MaxUnixTimeMs))
}
