package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/health"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/wire"
)

// startIdleCluster returns a healthy cluster without a workload.
func startIdleCluster(t *testing.T, seed uint64, nodeCount, shardCount int) *simulation {
	s := newSimulation(seed, nil)
	s.settings = settings{
		nodeCount: nodeCount, shardCount: shardCount, loopCount: 1, memoryLimit: 64 << 20, syncLatency: 2 * time.Millisecond,
		versionRetention: 10 * time.Second, outcomeRetention: time.Hour, reportInterval: time.Second, replaceAfter: 30 * time.Second,
	}
	s.network.latency, s.network.observer = 3*time.Millisecond, newObserver(s.coverage, shardCount)
	require.NoError(t, s.createCluster())
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	return s
}

func (s *simulation) findOracleMachine() *machine {
	return s.findMachine(s.network.observer.groups[keyspace.MetadataGroup].getLeaderAddress())
}

// setRoundTrip gives all links roundTrip, plus up to 2% of jitter.
func (s *simulation) setRoundTrip(roundTrip time.Duration) {
	s.network.minLatency, s.network.latency = roundTrip/2, roundTrip/2+roundTrip/100
}

func TestClientLearnsOfNewNodesWhileItsLeadersAnswer(t *testing.T) {
	s := startIdleCluster(t, 1, 5, 1)
	added := s.addMachine()
	added.start()
	s.scheduler.Advance(5 * time.Second)
	require.NoError(t, s.commitFinalTxn())
	s.scheduler.Advance(time.Second)
	require.NotNil(t, placement.FindAddress(s.operator.router.ClusterMap(), added.address))
}

// getLowestRecordFloor returns the lowest safe point of any shard replica, if there is no lock.
func (s *simulation) getLowestRecordFloor() uint64 {
	var floors []uint64
	for _, m := range s.machines {
		for _, replica := range m.node.GetStatus().Report.Replicas {
			if replica.Shard != nil {
				floors = append(floors, replica.Shard.RecordFloor)
			}
		}
	}
	return slices.Min(floors)
}

func TestDistantNodesReceiveWatermarks(t *testing.T) {
	s := startIdleCluster(t, 1, 3, 6)
	s.setRoundTrip(time.Second)
	s.scheduler.Advance(30 * time.Second)
	floor := s.getLowestRecordFloor()
	s.operator.router.GetTimestamp(0, recoveryTimeout, func(keyspace.Timestamp, *wire.Error) {})
	s.scheduler.Advance(30 * time.Second)
	require.Greater(t, s.getLowestRecordFloor(), floor)
}

func TestNoNodeIsSlowAtAUniformLongRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{750 * time.Millisecond, time.Second} {
		for seed := range *degradationSeedCount {
			t.Run(fmt.Sprint(roundTrip, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := startIdleCluster(t, seed, 3, 3)
				requireNormalHealth := func() {
					for range 20 {
						s.scheduler.Advance(time.Second)
						for _, m := range s.machines {
							require.Empty(t, health.DescribeHealth(m.node.GetStatus().Report.GetHealth()), "%s at %v", m.address, s.scheduler.Now())
						}
					}
				}
				s.setRoundTrip(roundTrip)
				requireNormalHealth()
				for _, m := range s.machines {
					m.killProcess()
					m.start()
					requireNormalHealth()
				}
				electionCount := s.coverage["raft: new leader"]
				requireNormalHealth()
				require.Equal(t, electionCount, s.coverage["raft: new leader"])
			})
		}
	}
}

// The verdict depends on the phases of the probes at the rise, and so on the seed.
func TestNoNodeIsSlowAfterASuddenRiseOfAllRoundTrips(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond, time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			for seed := range max(*degradationSeedCount, 100) {
				s := startIdleCluster(t, seed, 3, 3)
				s.setRoundTrip(roundTrip)
				s.scheduler.Advance(5 * time.Second)
				for _, m := range s.machines {
					require.Empty(t, health.DescribeHealth(m.node.GetStatus().Report.GetHealth()), "%s with seed %d", m.address, seed)
				}
			}
		})
	}
}

func TestVoterThatCannotBeDialedIsReplaced(t *testing.T) {
	s := startIdleCluster(t, 1, 4, 4)
	victim := s.findOracleMachine()
	victimID := s.findNode(victim).Id
	victim.endpoint.handler = nil // Its own requests, and so its reports, still get responses.
	s.scheduler.Advance(s.settings.replaceAfter - time.Second)
	require.Contains(t, s.findCurrentMap().Groups[keyspace.MetadataGroup].NodeIds, victimID)
	s.scheduler.Advance(30 * time.Second)
	for _, m := range s.machines {
		for _, replica := range m.node.GetStatus().Report.Replicas {
			if m != victim {
				require.NotContains(t, replica.Status.VoterNodeIds, victimID, "group %d", replica.Status.Group)
			}
		}
	}
}
