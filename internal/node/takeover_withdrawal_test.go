package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

func TestTakeoverUndoesARecoverInterruptedWhileASurvivorIsDown(t *testing.T) {
	c := startClusterWithDeadNode(t)
	run := c.startRecovery(generation.Config{}, 3)
	c.waitUntil(networkDelay/2, func() bool { return c.isFrozen(1) && c.isFrozen(2) })
	c.stopNode(2)
	run.Interrupt(errRunCancelled)
	_, err := c.finishRecovery(run)
	require.ErrorIs(t, err, errRunCancelled)

	c.restartNode(1)
	c.restartNode(2)
	c.scheduler.Advance(time.Minute)
	require.False(t, c.isFrozen(1) || c.isFrozen(2))
	require.Zero(t, c.getStatus().Generation)
	require.Equal(t, "old", c.readValue())
	c.writeValue("new")
}

func TestSurvivorThatMissedAWithdrawalResumesAfterARestartOfAnother(t *testing.T) {
	c := startClusterWithDeadNode(t)
	c.interruptRecovery()
	c.dropsRequest = func(request *wire.Request) bool {
		if request.GetAdmin().GetRecovery().GetWithdraw() != nil {
			c.isPartitioned = func(first, second string) bool {
				return first != second && (first == getAddress(2) || second == getAddress(2))
			}
		}
		return false
	}
	c.waitUntil(networkDelay, func() bool { return !c.isFrozen(1) })
	c.scheduler.Advance(time.Second)
	c.restartNode(1)
	c.dropsRequest, c.isPartitioned = nil, nil
	c.scheduler.Advance(2 * time.Minute)
	var violation error
	if c.isFrozen(2) {
		violation = errors.New("node 2 is frozen 2 minutes after the end of its partition")
	}
	knownbug.Expect(t, violation)

	require.NoError(t, c.tryRecover(3))
	require.Equal(t, "old", c.readValue())
}
