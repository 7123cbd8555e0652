package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

func TestLeaderWithoutAMajorityAnswersAPingButConfirmsNoShard(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	client := coordinator.New(coordinator.Config{Loop: c.scheduler, Router: c.client, ShardCount: 1})
	call := func(send func(uint32, func(error))) (err error) {
		isDone := false
		send(1, func(result error) { isDone, err = true, result })
		c.waitUntil(time.Millisecond, func() bool { return isDone })
		return err
	}
	require.NoError(t, call(client.ConfirmShard))
	c.isPartitioned = func(string, string) bool { return true }
	require.NoError(t, call(client.PingShard))
	require.ErrorIs(t, call(client.ConfirmShard), coordinator.ErrUnavailable)
}
