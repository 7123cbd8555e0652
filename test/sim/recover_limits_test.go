package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/knownbug"
)

// In these runs, a slow node describes its logs seconds after another, which then appears to be stale.
func TestRecoverTakesNoEarlyInspectionForAStaleDisk(t *testing.T) {
	for _, seed := range []uint64{8301353, 8301444, 8302802} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, Run(seed, nil).Err)
		})
	}
}

func TestOnlyVoterResumesAfterARestart(t *testing.T) {
	s := newSimulation(1, nil)
	s.settings.startsWithTwoNodes, s.settings.nodeCount = false, 3
	require.NoError(t, s.createCluster())
	for _, m := range s.machines[:2] {
		m.killProcess()
		m.isLost = true
	}
	_, err := s.recoverCluster(generation.Config{AcceptsDataLoss: true}, s.machines[:2]...)
	require.NoError(t, err)
	require.NoError(t, s.waitUntil(time.Minute, s.commitFinalTxn))

	s.machines[2].killProcess()
	s.machines[2].start()
	knownbug.Expect(t, s.waitUntil(time.Minute, s.commitFinalTxn))

	_, err = s.recoverCluster(generation.Config{})
	require.NoError(t, err)
	require.NoError(t, s.waitUntil(time.Minute, s.commitFinalTxn))
}

func TestRestartBesideADeadNodeResumesInTimeUnderRandomFaults(t *testing.T) {
	for _, seed := range []uint64{8302708, 78002404} {
		require.NoError(t, Run(seed, nil).Err, "seed %d", seed)
	}
}

// No read has reached the damaged table of the only surviving replica.
func TestUnreadDamageOfAnOnlyReplicaKeepsNoShardClosed(t *testing.T) {
	for _, group := range []keyspace.GroupID{keyspace.MetadataGroup, 1} {
		t.Run(fmt.Sprint(group), func(t *testing.T) { recoverWithUnreadDamage(t, group) })
	}
}

func recoverWithUnreadDamage(t *testing.T, group keyspace.GroupID) {
	s := newSimulation(1, nil)
	s.settings.startsWithTwoNodes, s.settings.nodeCount, s.settings.shardCount, s.settings.memoryLimit = false, 3, 2, 16<<10
	s.network.observer = newObserver(s.coverage, s.settings.shardCount)
	require.NoError(t, s.createCluster())
	writer := s.startClient()
	writer.Post(writer.writeUncheckedKeys)
	s.scheduler.Advance(5 * time.Second)
	writer.kill(true)
	lost, wiped, source := s.machines[0], s.machines[1], s.machines[2]
	checkpoints := s.listCheckpoints(group)
	lost.killProcess()
	lost.isLost = true
	wiped.crash()
	wiped.wipeDisk()
	wiped.start()
	s.scheduler.Advance(20 * time.Second)
	var damagedSpace engine.SpaceID
	for _, c := range checkpoints {
		if c.machine == source {
			damagedSpace = c.space
			source.disk.engine.CorruptRange(c.space, []byte{1}, []byte{0xff})
		}
	}

	_, err := s.recoverCluster(generation.Config{AcceptsDataLoss: true}, lost)
	var failure *generation.VerificationError
	require.ErrorAs(t, err, &failure)
	require.Equal(t, []keyspace.GroupID{group}, failure.DamagedShards)
	s.scheduler.Advance(10 * time.Second)
	require.NotZero(t, s.requestTimestamp())
	require.NotNil(t, source.disk.engine.GetDamage(damagedSpace), "the copy must have found the damage")
}
