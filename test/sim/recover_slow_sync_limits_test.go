package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/test/knownbug"
)

// See "What remains" in journal/bug-recover-discards-slow-answers.md.
func TestRecoverFinishesBesideSyncsOfFourSeconds(t *testing.T) {
	const syncLatency = 4 * time.Second
	s := startContentionCluster(t)
	lost, restarted, slow := s.machines[0], s.machines[1], s.machines[2]
	lost.killProcess()
	lost.isLost = true
	restarted.killProcess()
	restarted.start()
	s.scheduler.Advance(3 * time.Second)
	slow.syncDelay, slow.flushDelay = 2*syncLatency, syncsPerFlush*syncLatency

	// recoverCluster would end at recoveryTimeout, before the step fails.
	s.operator.router.SetClusterMap(slow.node.ClusterMap())
	config := generation.Config{
		Loop: s.operator, Router: s.operator.router, Time: time.Unix(0, 0).Add(s.scheduler.Now()),
		LostNodes: []string{lost.address}, CurrentNodes: listAddresses(slow.node.ClusterMap()),
	}
	var violation error
	hasEnded := false
	generation.Recover(config, func(_ generation.Result, err error) { violation, hasEnded = err, true })
	require.True(t, s.scheduler.AdvanceUntil(10*time.Minute, func() bool { return hasEnded }))
	knownbug.Expect(t, violation)
}
