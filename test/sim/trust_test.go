package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/continuity"
	"github.com/primakv/primakv/internal/wire"
)

var trustSeedCount = flag.Uint64("trust-seeds", 3, "number of seeds for each case of the tests in trust_test.go")

const configurationChanges = "log: changing configuration"

// forEachZonedCluster runs scenario under load on a healthy cluster of three zones, with one and with two nodes
// in each, and then checks the history. The first zone rotates with the seed.
func forEachZonedCluster(t *testing.T, scenario func(t *testing.T, s *simulation, zones [][]*machine)) {
	for seed := range *trustSeedCount {
		for _, nodeCount := range []int{3, 6} {
			t.Run(fmt.Sprintf("%d nodes, seed %d", nodeCount, seed), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, newSimulation(seed, nil).runScript(func(s *simulation) error {
					s.settings = settings{
						nodeCount: nodeCount, zoneCount: 3, shardCount: 4, loopCount: 2, workersPerClient: 1, thinkTime: 200 * time.Millisecond,
						memoryLimit: 64 << 20, syncLatency: 2 * time.Millisecond, versionRetention: 10 * time.Second, outcomeRetention: time.Hour,
					}
					s.network.observer = newObserver(s.coverage, s.settings.shardCount)
					require.NoError(t, s.createCluster())
					require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
					s.clients = append(s.clients, s.startWorkloadClient())
					s.scheduler.Advance(time.Second)
					zones := make([][]*machine, s.settings.zoneCount)
					for index, m := range s.machines {
						zone := (index + int(seed)) % len(zones)
						zones[zone] = append(zones[zone], m)
					}
					scenario(t, s, zones)
					return errors.Join(s.checkHistory(), s.checkLeaders())
				}))
			})
		}
	}
}

// injectAll injects one fault into each of machines.
func injectAll(machines []*machine, inject func(*machine) func()) (undo func()) {
	var undos []func()
	for _, m := range machines {
		undos = append(undos, inject(m))
	}
	return func() {
		for _, undoOne := range undos {
			undoOne()
		}
	}
}

func requireCommitWithin(t *testing.T, s *simulation, timeout time.Duration) {
	t.Helper()
	start := s.scheduler.Now()
	require.NoError(t, s.waitUntil(timeout, s.commitFinalTxn), s.describeReplicas())
	require.Less(t, s.scheduler.Now()-start, timeout)
}

// commitTimeout covers an election, and the expiry of the locks of the transactions that a fault has interrupted.
const commitTimeout = 8 * time.Second

func TestClusterResumesAfterLosingAZone(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("after no network for ", outage), func(t *testing.T) {
			forEachZonedCluster(t, func(t *testing.T, s *simulation, zones [][]*machine) {
				heal := s.cutLinks(func(int, int) bool { return true })
				s.scheduler.Advance(outage)
				heal()
				s.scheduler.Advance(drawDuration(s.scheduler.Rand(), 2*time.Second>>s.scheduler.Rand().IntN(8)))
				injectAll(zones[0], s.crashNode)
				requireCommitWithin(t, s, commitTimeout)
			})
		})
	}
}

func TestClusterResumesAfterInterruptionsBesideADeadZone(t *testing.T) {
	forEachZonedCluster(t, func(t *testing.T, s *simulation, zones [][]*machine) {
		injectAll(zones[0], s.crashNode)
		s.scheduler.Advance(demotionTimeout)
		for _, interrupt := range []func(*machine) func(){s.crashNode, s.pauseNode} {
			for _, machines := range [][]*machine{zones[1][:1], slices.Concat(zones[1:]...)} {
				undo := injectAll(machines, interrupt)
				s.scheduler.Advance(2 * continuity.MaxGap)
				undo()
				requireCommitWithin(t, s, commitTimeout)
			}
		}
	})
}

func TestClusterResumesAfterAPowerLossOrPauseOfAllNodes(t *testing.T) {
	forEachZonedCluster(t, func(t *testing.T, s *simulation, _ [][]*machine) {
		for _, interrupt := range []func(*machine) func(){s.crashNode, s.pauseNode} {
			undo := injectAll(s.machines, interrupt)
			s.scheduler.Advance(10 * time.Second)
			undo()
			requireCommitWithin(t, s, commitTimeout)
		}
		require.Zero(t, s.coverage[configurationChanges])
	})
}

// Each node stops as soon as the previous one is ready, and stays down for long enough to be demoted.
func TestClusterCommitsThroughoutARollingRestart(t *testing.T) {
	forEachZonedCluster(t, func(t *testing.T, s *simulation, zones [][]*machine) {
		for _, m := range slices.Concat(zones...) {
			restart := drawOne(s.scheduler.Rand(), []func(*machine) func(){s.crashNode, s.restartGracefully})(m)
			s.scheduler.Advance(time.Second)
			requireCommitWithin(t, s, commitTimeout)
			s.scheduler.Advance(3 * time.Second)
			restart()
			require.True(t, s.scheduler.AdvanceUntil(recoveryTimeout, func() bool { return m.node.GetStatus().IsReady }))
		}
	})
}

func TestOverloadChangesNoConfiguration(t *testing.T) {
	for name, overload := range map[string]func(s *simulation, zones [][]*machine) func(){
		"all nodes stall for over 2 s at a time": func(s *simulation, _ [][]*machine) func() {
			return injectAll(s.machines, func(m *machine) func() {
				s.scheduler.Advance(drawDuration(s.scheduler.Rand(), 300*time.Millisecond))
				return throttleNode(1500*time.Millisecond, 4*time.Second)(s, m)
			})
		},
		"one zone runs for 4% of the time": func(s *simulation, zones [][]*machine) func() {
			return injectAll(zones[0], func(m *machine) func() { return throttleNode(100*time.Millisecond, 2500*time.Millisecond)(s, m) })
		},
		"the syncs of one zone take 5 s": func(_ *simulation, zones [][]*machine) func() {
			return injectAll(zones[0], func(m *machine) func() {
				m.syncDelay = 5 * time.Second
				return func() { m.syncDelay = 0 }
			})
		},
		"one loop of a zone stalls for 8 s": func(s *simulation, zones [][]*machine) func() {
			return injectAll(zones[0], func(m *machine) func() {
				m.loops[1].isPaused = true
				s.scheduler.After(8*time.Second, m.loops[1].resume)
				return func() {}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachZonedCluster(t, func(t *testing.T, s *simulation, zones [][]*machine) {
				undo := overload(s, zones)
				s.scheduler.Advance(30 * time.Second)
				undo()
				requireCommitWithin(t, s, recoveryTimeout)
				require.Zero(t, s.coverage[configurationChanges])
			})
		})
	}
}

// Each stall is long enough for a demotion, and each run for a catch-up.
func TestRepeatedLongStallsCauseFewConfigurationChanges(t *testing.T) {
	forEachZonedCluster(t, func(t *testing.T, s *simulation, zones [][]*machine) {
		const period, periodCount = 4 * time.Second, 15
		undo := throttleNode(600*time.Millisecond, period)(s, zones[0][0])
		s.scheduler.Advance(periodCount * period)
		undo()
		s.scheduler.Advance(2 * period)
		replicas := zones[0][0].node.GetStatus().Report.Replicas
		require.False(t, slices.ContainsFunc(replicas, func(replica *wire.ReplicaReport) bool { return len(replica.Status.DemotedNodeIds) > 0 }))
		require.LessOrEqual(t, s.coverage[configurationChanges], 4*len(replicas))
	})
}

func TestRestoreWithMemoryLosesNoTransaction(t *testing.T) {
	for _, kind := range restoreKinds {
		t.Run(string(kind), func(t *testing.T) {
			forEachZonedCluster(t, func(t *testing.T, s *simulation, zones [][]*machine) {
				restored := zones[0][0]
				restore, heal := s.snapshotMemory(restored), s.isolateMachines(zones[1]...)
				s.scheduler.Advance(2 * time.Second)
				restart := injectAll(zones[2], s.crashNode)
				restored.crash()
				if kind != generationChanges {
					s.scheduler.Advance(time.Second)
				}
				restore(kind)
				heal()
				s.scheduler.Advance(5 * time.Second)
				restart()
				requireCommitWithin(t, s, commitTimeout)
			})
		})
	}
}
