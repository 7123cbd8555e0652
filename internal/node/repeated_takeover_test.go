package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/wire"
)

// interruptFreeze runs `recover --lost 3` until its FreezeRequest has reached only the node frozenNumber.
func (c *cluster) interruptFreeze(frozenNumber int) {
	c.dropsRequest = func(request *wire.Request) bool {
		freeze := request.GetAdmin().GetRecovery().GetFreeze()
		return freeze != nil && freeze.ProcessId != c.getNode(frozenNumber).getProcessID()
	}
	previous := c.getNode(frozenNumber).getLatestPromise().GetRunId()
	run := c.startRecovery(generation.Config{}, 3)
	c.waitUntil(networkDelay, func() bool { return c.getNode(frozenNumber).getLatestPromise().GetRunId() != previous })
	run.Cancel(errRunCancelled)
	c.dropsRequest = nil
}

func TestClusterResumesAfterSeveralInterruptedRecovers(t *testing.T) {
	for name, interrupt := range map[string]func(*cluster){
		"both before the start":      func(c *cluster) { c.interruptRecovery(); c.interruptRecovery() },
		"the first after one start":  func(c *cluster) { c.interruptRecovery(1); c.interruptRecovery() },
		"the second after one start": func(c *cluster) { c.interruptRecovery(); c.interruptRecovery(2) },
		"three on one node":          func(c *cluster) { c.interruptFreeze(1); c.interruptFreeze(1); c.interruptFreeze(1) },
		"each on another node":       func(c *cluster) { c.interruptFreeze(1); c.interruptFreeze(2) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithDeadNode(t)
			interrupt(c)
			c.scheduler.Advance(time.Minute)
			require.False(t, slices.ContainsFunc([]int{1, 2}, c.isFrozen))
			require.False(t, c.getStatus().IsRecoveryUnfinished)
			require.Equal(t, "old", c.readValue())
			c.writeValue("new")
		})
	}
}
