package sim

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/multiraft"
)

var replacementSeedCount = flag.Uint64("replacement-seeds", 12, "number of seeds that TestMetadataGroupIsReplacedUnderRandomFaults runs")

// Damage from these keys onward covers one or both copies of the metadata group's checkpoint.
const oneCopyStart, bothCopiesStart = "s", "a"

// startCheckpointingCluster returns a cluster whose logs are short, and a timestamp that it has issued.
func startCheckpointingCluster(t *testing.T, nodeCount int) (s *simulation, issuedTS uint64) {
	s = newSimulation(1, nil)
	s.settings = settings{
		nodeCount: nodeCount, shardCount: 1, loopCount: 1, memoryLimit: 64 << 20, timing: multiraft.Timing{LogRetentionBytes: 500},
		versionRetention: time.Second, outcomeRetention: time.Hour, reportInterval: 50 * time.Millisecond, replaceAfter: time.Hour,
	}
	s.network.observer = newObserver(s.coverage, s.settings.shardCount)
	require.NoError(t, s.createCluster())
	s.scheduler.Advance(10 * time.Second)
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	issuedTS = s.requestTimestamp()
	require.NotZero(t, issuedTS)
	return s, issuedTS
}

func (s *simulation) damageMetadata(startKey string, machines ...*machine) {
	for _, c := range s.listCheckpoints(keyspace.MetadataGroup) {
		if slices.Contains(machines, c.machine) {
			c.machine.disk.engine.Corrupt(c.space, []byte(startKey))
			c.machine.scrubPeriodically()
		}
	}
}

func TestMetadataGroupDamagedOnEveryNodeRecovers(t *testing.T) {
	s, issuedTS := startCheckpointingCluster(t, 3)
	s.damageMetadata(bothCopiesStart, s.machines[:2]...)
	s.damageMetadata(oneCopyStart, s.machines[2])
	s.scheduler.Advance(time.Second)
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	require.Greater(t, s.requestTimestamp(), issuedTS)
}

// One of two voters loses its disk before the promotion of the learner, and the other is damaged.
func TestMetadataGroupRecoversFromTheCheckpointOfALearner(t *testing.T) {
	s, issuedTS := startCheckpointingCluster(t, 2)
	damaged, wiped := s.machines[0], s.machines[1]
	s.addMachine().start()
	for deadline := s.scheduler.Now() + recoveryTimeout; len(s.listCheckpoints(keyspace.MetadataGroup)) < 3; {
		require.Less(t, s.scheduler.Now(), deadline, "the learner has installed no snapshot")
		s.scheduler.Advance(100 * time.Microsecond)
	}
	wiped.killProcess()
	wiped.wipeDisk()
	s.damageMetadata(bothCopiesStart, damaged)
	s.scheduler.Advance(time.Second)
	require.Equal(t, []uint32{3}, damaged.findReplicaStatus(keyspace.MetadataGroup).LearnerNodeIds)
	wiped.start()
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	require.Greater(t, s.requestTimestamp(), issuedTS)
}

func TestMetadataGroupRefusesAnEarlierCheckpoint(t *testing.T) {
	s, _ := startCheckpointingCluster(t, 3)
	lagging := s.machines[2]
	lagging.killProcess()
	s.scheduler.Advance(5 * time.Minute) // The peers truncate the entries that lagging lacks.
	issuedTS := s.requestTimestamp()
	s.damageMetadata(bothCopiesStart, s.machines[:2]...)
	s.scheduler.Advance(time.Second)
	lagging.start()
	s.scheduler.Advance(30 * time.Second)
	require.Zero(t, s.requestTimestamp())

	s.hasDamagedSeveralReplicas = true
	require.True(t, s.restoreLastCopies())
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	require.Greater(t, s.requestTimestamp(), issuedTS)
}

// The second round replaces a group that is itself a replacement.
func TestRecoverReplacesAnUnreadableMetadataGroup(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			s, issuedTS := startCheckpointingCluster(t, nodeCount)
			for range 2 {
				s.damageMetadata(bothCopiesStart, s.machines...)
				for _, m := range s.machines { // An only replica would continue from its memory.
					m.killProcess()
					m.start()
				}
				s.scheduler.Advance(30 * time.Second)
				require.Zero(t, s.requestTimestamp())

				result, err := s.recoverCluster(generation.Config{})
				require.NoError(t, err)
				require.Empty(t, result.LossyShards)
				s.scheduler.Advance(time.Minute)
				require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
				nextTS := s.requestTimestamp()
				require.Greater(t, nextTS, issuedTS)
				issuedTS = nextTS
			}
		})
	}
}

// The history must keep every promise across the replacement, under the other faults of each seed.
func TestMetadataGroupIsReplacedUnderRandomFaults(t *testing.T) {
	var replacementCount atomic.Int64
	t.Cleanup(func() { require.Positive(t, replacementCount.Load(), "number of replacements") })
	for seed := range *replacementSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, nil)
			s.extraFaults = []fault{{"unreadable metadata group", damageMetadataAndRecover}}
			// A disk that is lost during the command may have been a source of its generation, so a repetition must refuse.
			if err := s.run(); s.damaged == nil || !isLossRefused(err) {
				require.NoError(t, err)
			}
			replacementCount.Add(int64(s.coverage["log: recreating a group without its data"]))
		})
	}
}

func damageMetadataAndRecover(s *simulation, _ *machine) func() {
	if s.recoverCommand == nil && s.damaged == nil {
		s.hasDamagedSeveralReplicas = true
		s.damageMetadata(bothCopiesStart, s.machines...)
		s.scheduler.Advance(time.Second)
		s.settings.duration += 2 * time.Second // Leaves time for transactions in the new generation.
		s.startRecoverCommand(generation.Config{})
	}
	return nil
}
