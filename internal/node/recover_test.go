package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
)

// Node 3 is lost and node 2 is wiped, so only a recovery of node 1 ends the outage.
func TestRecoverReportsNoEmptyReplica(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	before := c.getTimestamp()
	c.stopNode(3)
	c.stopNode(2)
	c.scheduler.Advance(5 * time.Second)
	require.NoError(t, c.startNode(2, nil))
	c.scheduler.Advance(5 * time.Second)
	require.Len(t, c.getNode(2).GetStatus().Report.Replicas, 2)

	request := newAdminRequest(&wire.AdminRequest{Body: &wire.AdminRequest_Recover{Recover: new(wire.RecoverRequest)}})
	response := c.callNode(2, request)
	require.Nil(t, response.Error)
	require.Empty(t, response.GetAdmin().GetRecover().Replicas)
	require.NotNil(t, c.callLeader(newTimestampRequest()).Error)

	require.Len(t, c.callNode(1, request).GetAdmin().GetRecover().Replicas, 2)
	require.Greater(t, c.getTimestamp(), before)
}
