package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/proof"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

// commitAfterPause returns the state of a transaction whose lock shard 2 has lost. pauseNode pauses a majority of shard 1 during
// the broadcast, so its leader keeps its term, and gets the Commit before any report of its node has ended.
func commitAfterPause(t *testing.T, phase int, pauseNode func(*process, time.Duration)) wire.TxnState {
	var signer proof.Signer
	c := startCluster(t, 9, 2, Config{ProofKey: signer.GetOrCreateKey()})
	groups := c.getNode(1).ClusterMap().Groups
	c.scheduler.Advance(5 * time.Second)
	startTS := c.getTimestamp()
	require.Nil(t, c.prewriteValue(1, startTS, "value", 1, 2))
	commitTS := c.getTimestamp()
	c.scheduler.Advance(time.Duration(phase) * 100 * time.Millisecond)

	const pauseDuration = 3100 * time.Millisecond
	resumeAt := c.scheduler.Now() + pauseDuration
	for _, nodeID := range groups[1].NodeIds {
		pauseNode(c.getNode(int(nodeID)), pauseDuration)
	}
	c.dropsRequest = func(request *wire.Request) bool { return request.GetFence() != nil && request.Group == 1 }
	require.Nil(t, c.callLeader(&wire.Request{Body: &wire.Request_Fence{Fence: &wire.FenceRequest{Ts: c.getTimestamp(), IsRecovery: true}}}).Error)
	require.Less(t, c.scheduler.Now(), resumeAt, "the broadcast must end within the pause")

	return c.callLeader(c.newProvenCommit(&signer, startTS, commitTS)).GetStatus().GetState()
}

func TestPausedPrimaryDoesNotCommitBeforeItLearnsOfARecoveryFence(t *testing.T) {
	for phase := range 10 {
		state := commitAfterPause(t, phase, func(p *process, duration time.Duration) { p.resumeAt = p.Now() + duration })
		require.Equal(t, wire.TxnState_ABORTED, state, "phase %d", phase)
	}
}

func TestPrimaryPausedWithItsClockStoppedDoesNotCommitALostLock(t *testing.T) {
	var violation error
	for phase := range 10 {
		if state := commitAfterPause(t, phase, (*process).pauseWithClock); state != wire.TxnState_ABORTED {
			require.Equal(t, wire.TxnState_COMMITTED, state, "phase %d", phase)
			violation = fmt.Errorf("phase %d: the transaction is committed, but shard 2 has no lock", phase)
		}
	}
	knownbug.Expect(t, violation)
}
