package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
)

// startClusterWithSlowSurvivor loses one machine, restarts another, and slows the syncs of the third.
func startClusterWithSlowSurvivor(t *testing.T, syncLatency time.Duration) (s *simulation, slow *machine, config generation.Config) {
	s = startContentionCluster(t)
	lost, restarted, slow := s.machines[0], s.machines[1], s.machines[2]
	lost.killProcess()
	lost.isLost = true
	restarted.killProcess()
	restarted.start()
	s.scheduler.Advance(3 * time.Second)
	slow.syncDelay, slow.flushDelay = 2*syncLatency, syncsPerFlush*syncLatency
	s.operator.router.SetClusterMap(slow.node.ClusterMap())
	return s, slow, generation.Config{
		Loop: s.operator, Router: s.operator.router, Time: time.Unix(0, 0).Add(s.scheduler.Now()),
		LostNodes: []string{lost.address}, CurrentNodes: listAddresses(slow.node.ClusterMap()),
	}
}

// runRecoverCommand has the default timeout of the command. recoverCluster would end at recoveryTimeout, before a step fails.
func (s *simulation) runRecoverCommand(t *testing.T, config generation.Config) (err error) {
	hasEnded := false
	generation.Recover(config, func(_ generation.Result, finalErr error) { err, hasEnded = finalErr, true })
	require.True(t, s.scheduler.AdvanceUntil(10*time.Minute, func() bool { return hasEnded }))
	return err
}

func TestRecoverFinishesBesideSyncsOfFourSeconds(t *testing.T) {
	s, _, config := startClusterWithSlowSurvivor(t, 4*time.Second)
	require.NoError(t, s.runRecoverCommand(t, config))
}

func TestRecoverFinishesIfAFlushOutlastsTheTimeoutOfAStep(t *testing.T) {
	s, slow, config := startClusterWithSlowSurvivor(t, time.Second)
	slow.flushDelay = 40 * time.Second
	require.NoError(t, s.runRecoverCommand(t, config))
}

func TestRepeatedRecoverWaitsForANodeThatStoresItsGeneration(t *testing.T) {
	s, _, config := startClusterWithSlowSurvivor(t, 2*time.Second)
	interrupted := generation.Recover(config, func(generation.Result, error) {})
	require.True(t, s.scheduler.AdvanceUntil(time.Minute, func() bool { return s.machines[1].node.ClusterMap().Generation > 0 }))
	interrupted.Cancel(errCancelled)
	require.NoError(t, s.runRecoverCommand(t, config))
}

func TestRecoverAdvisesNoRetirementOfARunningNode(t *testing.T) {
	s, slow, config := startClusterWithSlowSurvivor(t, 2*time.Second)
	slow.flushDelay = 0
	interrupted := generation.Recover(config, func(generation.Result, error) {})
	require.True(t, s.scheduler.AdvanceUntil(time.Minute, func() bool { return slow.node.GetStatus().Report.IsFrozen }))
	slow.flushDelay = time.Hour
	require.True(t, s.scheduler.AdvanceUntil(time.Minute, func() bool { return s.machines[1].node.ClusterMap().Generation > 0 }))
	interrupted.Cancel(errCancelled)
	err := s.runRecoverCommand(t, config)
	require.ErrorIs(t, err, generation.ErrNodeUnavailable)
	require.ErrorContains(t, err, slow.address+" runs")
	require.NotContains(t, err.Error(), "--lost")
}
