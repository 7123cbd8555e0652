package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
)

// This file tests that leaderships move only if that lowers the latency. The simulator has no CPU time, so
// each test derives a node's delay from the shards that it leads.

func (r *latencyRun) countLedShards(m *machine) (count int) {
	for shard := range keyspace.GroupID(r.settings.shardCount) {
		if r.network.observer.groups[shard+1].getLeaderAddress() == m.address {
			count++
		}
	}
	return count
}

// countElections advances the time by duration.
func (r *latencyRun) countElections(duration time.Duration) int {
	initialCount := r.coverage["raft: new leader"]
	r.scheduler.Advance(duration)
	return r.coverage["raft: new leader"] - initialCount
}

// starveLeaders pauses each node that leads a shard after every 20 ms, for a random time up to getMaxPause.
func (r *latencyRun) starveLeaders(getMaxPause func(*machine) time.Duration) {
	for _, m := range r.machines {
		var endTimeSlice func()
		endTimeSlice = func() {
			pause := drawDuration(r.scheduler.Rand(), getMaxPause(m))
			m.endpoint.isPaused = r.countLedShards(m) > 0
			r.scheduler.After(pause, m.endpoint.resume)
			r.scheduler.After(pause+20*time.Millisecond, endTimeSlice)
		}
		endTimeSlice()
	}
}

func forEachSeed(t *testing.T, nodeCount, shardCount int, test func(t *testing.T, r *latencyRun)) {
	for seed := range *degradationSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, startLatencyRun(t, seed, nodeCount, shardCount))
		})
	}
}

func TestOverloadOfAllLeadersMovesNoLeadership(t *testing.T) {
	forEachSeed(t, 24, 8, func(t *testing.T, r *latencyRun) {
		r.starveLeaders(func(*machine) time.Duration { return 100 * time.Millisecond })
		require.Zero(t, r.countElections(30*time.Second))
	})
}

func TestBacklogOnOneOfSaturatedNodesMovesNoLeadership(t *testing.T) {
	forEachSeed(t, 3, 6, func(t *testing.T, r *latencyRun) {
		backlogs := map[*machine]time.Duration{}
		r.starveLeaders(func(m *machine) time.Duration { return 100*time.Millisecond + backlogs[m] })
		r.scheduler.After(2*time.Second, func() { backlogs[r.machines[0]] = 500 * time.Millisecond })
		require.Zero(t, r.countElections(10*time.Second))
	})
}

func TestOverloadedShardMovesLessAndLessOften(t *testing.T) {
	forEachSeed(t, 3, 1, func(t *testing.T, r *latencyRun) {
		r.starveLeaders(func(*machine) time.Duration { return 100 * time.Millisecond })
		r.scheduler.Advance(160 * time.Second)
		require.Less(t, r.countElections(160*time.Second), 20) // Without backoff, there is one every 2 s.
	})
}

func TestVaryingHostSpeedsMoveNoLeadership(t *testing.T) {
	forEachSeed(t, 12, 32, func(t *testing.T, r *latencyRun) {
		// The round trips of a leader on a busy host take 1.9 times as long as the others.
		var busyHosts []int
		electionCount := 0
		for second := range 40 {
			if second%8 == 0 {
				busyHosts = r.scheduler.Rand().Perm(len(r.machines))[:3]
			}
			r.network.sendDelays = map[string]time.Duration{}
			for _, index := range busyHosts {
				m := r.machines[index]
				r.network.sendDelays[m.address] = time.Duration(min(r.countLedShards(m), 3)) * 900 * time.Microsecond
			}
			electionCount += r.countElections(time.Second)
		}
		require.Zero(t, electionCount)
	})
}

func TestPersistentlySlowHostLeadsNothing(t *testing.T) {
	forEachSeed(t, 6, 16, func(t *testing.T, r *latencyRun) {
		victim := r.findLeader(1)
		r.network.sendDelays = map[string]time.Duration{victim.address: 6 * time.Millisecond} // It triples the round trip.
		r.scheduler.Advance(10 * time.Second)
		require.Zero(t, r.countLedShards(victim))
		r.network.sendDelays[victim.address] = 4 * time.Millisecond
		require.Zero(t, r.countElections(15*time.Second))
	})
}

func TestFinalizeLostInTransferDelaysNoTransactionUntilExpiry(t *testing.T) {
	forEachSeed(t, 3, 6, func(t *testing.T, r *latencyRun) {
		var longestLatency time.Duration
		for worker := range 8 {
			var runTxn func()
			runTxn = func() {
				start := r.scheduler.Now()
				r.updateKeys([][]byte{fmt.Append(nil, "x", worker), fmt.Append(nil, "y", worker), fmt.Append(nil, "z", worker)}, func() {
					longestLatency = max(longestLatency, r.scheduler.Now()-start)
					runTxn()
				})
			}
			runTxn()
		}
		r.scheduler.Advance(time.Second)
		baseline := longestLatency
		r.restartGracefully(r.findLeader(r.findShardLedByOther(r.findLeader(keyspace.MetadataGroup))))
		r.scheduler.Advance(time.Second)
		require.Less(t, longestLatency, baseline*7/4)
	})
}
