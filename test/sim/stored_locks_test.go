package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/lockbudget"
	"github.com/primakv/primakv/test/history"
)

var storedLockSeedCount = flag.Uint64("stored-lock-seeds", 30, "number of seeds that TestDamageBesideStoredLockValues runs")

// All replicas of a shard are damaged while their checkpoints hold the values of large locks.
func TestDamageBesideStoredLockValues(t *testing.T) {
	var assemblyCount atomic.Int64
	t.Cleanup(func() { require.Positive(t, assemblyCount.Load(), "number of assemblies") })
	for seed := range *storedLockSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, nil)
			s.generateBody, s.settings.thinkTime = generateLargeBody, 100*time.Millisecond
			s.settings.timing.LogRetentionBytes, s.settings.timing.SnapshotChunkBytes = 30000, 0
			s.extraFaults = []fault{{"damaged entries beside stored lock values", damageBesideStoredLockValues}}
			require.NoError(t, s.run())
			assemblyCount.Add(int64(s.coverage["log: assembling a checkpoint from the readable records of all replicas"]))
		})
	}
}

// damageBesideStoredLockValues waits up to 2 s for a checkpoint with lock values, and stops all replicas of its shard.
func damageBesideStoredLockValues(s *simulation, _ *machine) func() {
	for range 200 {
		for shard := range keyspace.GroupID(s.settings.shardCount) {
			if checkpoints := s.listCheckpoints(shard + 1); slices.ContainsFunc(checkpoints, checkpoint.hasLockValues) {
				s.damageEntriesOf(checkpoints)()
				return nil
			}
		}
		s.scheduler.Advance(10 * time.Millisecond)
	}
	return nil
}

func (c checkpoint) hasLockValues() bool {
	iterator := c.copySpace(false).NewIterator([]byte("l"), []byte("m"))
	defer iterator.Close()
	return iterator.First()
}

// generateLargeBody adds, to half of the bodies, a write whose lock a checkpoint stores apart from its state.
func generateLargeBody(random *rand.Rand) []step {
	body, key := generateBody(random), fmt.Sprint("register/large", random.IntN(4))
	if random.IntN(2) == 0 {
		return body
	}
	return append(body, func(a *attempt, next func()) {
		write := drawWrite(a.Rand(), history.Put, key)
		write.Value += strings.Repeat(".", lockbudget.MinLargeSize)
		a.write(write)
		next()
	})
}
