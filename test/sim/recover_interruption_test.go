package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/generation"
)

func (s *simulation) countFrozenNodes() (frozenCount int) {
	for _, m := range s.machines {
		if !m.isLost && m.node.GetStatus().Report.IsFrozen {
			frozenCount++
		}
	}
	return frozenCount
}

// freezeBesideSlowDisk starts a run beside a machine whose syncs take syncDelay, and returns once all machines are frozen.
func freezeBesideSlowDisk(t *testing.T, clusterVersion uint32, syncDelay time.Duration, done func(generation.Result, error)) (*simulation, *generation.Run) {
	s := startContentionClusterAtVersion(t, clusterVersion)
	restarted, slow := s.machines[0], s.machines[2]
	slow.syncDelay, slow.flushDelay = syncDelay, syncDelay
	restarted.killProcess()
	restarted.start()
	s.machines[1].killProcess()
	s.machines[1].isLost = true
	s.scheduler.Advance(3 * time.Second)
	s.operator.router.SetClusterMap(slow.node.ClusterMap())
	run := generation.Recover(generation.Config{
		Loop: s.operator, Router: s.operator.router, Time: time.Unix(0, 0).Add(s.scheduler.Now()),
		LostNodes: []string{s.machines[1].address}, CurrentNodes: listAddresses(slow.node.ClusterMap()),
	}, done)
	require.True(t, s.scheduler.AdvanceUntil(time.Minute, func() bool { return s.countFrozenNodes() == len(s.machines)-1 }))
	return s, run
}

func TestInterruptedRecoverWithdrawsItsFreezeAtVersion4(t *testing.T) {
	for name, syncDelay := range map[string]time.Duration{"slow disk": 500 * time.Millisecond, "hung disk": 1000 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			var errs []error
			s, run := freezeBesideSlowDisk(t, clusterversion.Base, syncDelay, func(_ generation.Result, err error) { errs = append(errs, err) })
			run.Interrupt(errCancelled)
			require.True(t, s.scheduler.AdvanceUntil(10*time.Second, func() bool { return len(errs) > 0 }))
			require.ErrorIs(t, errs[0], errCancelled)
			require.Zero(t, s.countFrozenNodes())
			hasStartedGeneration := func(m *machine) bool { return !m.isLost && m.node.ClusterMap().Generation > 0 }
			require.False(t, s.scheduler.AdvanceUntil(time.Minute, func() bool { return slices.ContainsFunc(s.machines, hasStartedGeneration) }))
			require.Len(t, errs, 1)
		})
	}
}

func TestKilledRecoverIsUndoneBesideAHungDisk(t *testing.T) {
	s, run := freezeBesideSlowDisk(t, clusterversion.Latest, 1000*time.Hour, func(generation.Result, error) {})
	run.Cancel(errCancelled)
	require.True(t, s.scheduler.AdvanceUntil(time.Minute, func() bool { return s.countFrozenNodes() == 0 }))
}
