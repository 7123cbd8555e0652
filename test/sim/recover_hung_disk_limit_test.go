package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/test/knownbug"
)

// One of six nodes is dead and the disk of another hangs. See journal/bug-interrupted-recover-stays-frozen-beside-a-hung-disk.md.
func TestClusterResumesIfADiskHangsAfterTheStartOfAGeneration(t *testing.T) {
	s := newSimulation(1, nil)
	s.settings = settings{
		nodeCount: 6, shardCount: 2, loopCount: 1, memoryLimit: 64 << 20,
		versionRetention: time.Minute, outcomeRetention: time.Hour, reportInterval: time.Second, replaceAfter: time.Hour,
	}
	s.network.latency, s.network.observer = time.Millisecond, newObserver(s.coverage, s.settings.shardCount)
	require.NoError(t, s.createCluster())
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	intact, hung, lost := s.machines[0], s.machines[1], s.machines[5]
	lost.killProcess()
	lost.isLost = true
	s.scheduler.Advance(10 * time.Second)
	s.operator.router.SetClusterMap(intact.node.ClusterMap())
	config := generation.Config{
		Loop: s.operator, Router: s.operator.router, Time: time.Unix(0, 0).Add(s.scheduler.Now()), LostNodes: []string{lost.address},
	}
	run := generation.Recover(config, func(generation.Result, error) {})
	require.True(t, s.scheduler.AdvanceUntil(time.Minute, func() bool { return intact.node.ClusterMap().Generation > 0 }))
	resumeSyncs := s.hangSyncs(hung)
	run.Cancel(errCancelled)

	isFinished := func() bool { return intact.node.ClusterMap().PendingRecovery == nil && s.countFrozenNodes() == 0 }
	require.False(t, isFinished())
	var violation error
	if !s.scheduler.AdvanceUntil(5*time.Minute, isFinished) {
		violation = fmt.Errorf("the recovery is unfinished 5 minutes after its interruption, with %d frozen nodes", s.countFrozenNodes())
	}
	knownbug.Expect(t, violation)

	resumeSyncs()
	require.True(t, s.scheduler.AdvanceUntil(10*time.Minute, isFinished), "after the disk has resumed")
}
