package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// countStrandedTxns runs txnRate transactions per second on 4 keys each, and cuts two replicas of one
// shard off from all nodes. It returns how many transactions keep locks on available shards, how many of
// those began after the cut, and the median latency before it.
func countStrandedTxns(t *testing.T, seed uint64, txnRate float64) (strandedCount, lateCount int, medianLatency time.Duration) {
	const roundTrip, shardCount = 2 * time.Millisecond, 16
	s := newSimulation(seed, nil)
	s.settings = settings{
		nodeCount: 16, shardCount: shardCount, loopCount: 1, memoryLimit: 64 << 20,
		versionRetention: time.Minute, outcomeRetention: time.Hour, reportInterval: time.Second, replaceAfter: time.Hour,
	}
	s.network.minLatency, s.network.latency = roundTrip/2, roundTrip/2
	s.network.observer = newObserver(s.coverage, shardCount)
	require.NoError(t, s.createCluster())
	require.NoError(t, s.waitUntil(recoveryTimeout, s.checkReplicas))
	s.scheduler.Advance(3 * time.Second)
	c, random := s.startClientWithPolicy(router.NeverProxy), s.scheduler.Rand()
	cutAt := s.scheduler.Now() + 500*time.Millisecond
	startTimes := map[string]time.Duration{}
	var latencies []time.Duration
	for delay := time.Duration(0); delay < 700*time.Millisecond; delay += time.Duration(random.ExpFloat64() / txnRate * float64(time.Second)) {
		c.After(delay, func() {
			txn, err := c.coordinator.BeginLazily(coordinator.Options{UsesRetry: true})
			require.NoError(t, err)
			for range 4 {
				require.NoError(t, txn.Put(fmt.Append(nil, "key", random.Uint64()), nil))
			}
			startedAt := s.scheduler.Now()
			startTimes[string(txn.ID().Primary)] = startedAt
			txn.Commit(func(error) {
				if now := s.scheduler.Now(); now < cutAt && now > cutAt-200*time.Millisecond {
					latencies = append(latencies, now-startedAt)
				}
			})
		})
	}
	cutMachines := s.listMembers(keyspace.GroupID(1 + random.IntN(shardCount)))[:2]
	s.scheduler.Advance(cutAt - s.scheduler.Now())
	for _, m := range cutMachines {
		s.isolateMachines(m)
	}
	s.scheduler.Advance(10 * time.Second)
	isUnavailable := func(shard keyspace.GroupID) bool {
		return s.isMember(cutMachines[0], shard) && s.isMember(cutMachines[1], shard)
	}
	stranded := map[string]bool{}
	for shard := keyspace.GroupID(1); shard <= shardCount; shard++ {
		if isUnavailable(shard) {
			continue
		}
		s.runUntilDone(func(done func()) {
			request := &wire.Request{Group: shard, Body: &wire.Request_ListLocks{ListLocks: new(wire.ListLocksRequest)}}
			s.operator.router.Call(request, recoveryTimeout, func(response *wire.Response) {
				require.Nil(t, response.Error)
				for _, locks := range response.GetLocks().Transactions {
					stranded[string(locks.Primary)] = true
				}
				done()
			})
		})
	}
	for primary := range stranded {
		if startTimes[primary] > cutAt {
			lateCount++
			require.Less(t, startTimes[primary]-cutAt, maxStrandingDelay, "a commit that began long after the outage has locked a secondary")
		}
	}
	slices.Sort(latencies)
	return len(stranded), lateCount, latencies[len(latencies)/2]
}

// maxStrandingDelay covers the transit of the last response, and twice the two round trips of a Commit.
const maxStrandingDelay = 10 * time.Millisecond

// See journal/prewrite-order.md.
func TestOutageUnderLoadStrandsOnlyTheCommitsAroundItsStart(t *testing.T) {
	strandedSum := 0
	for seed := range uint64(3) {
		strandedCount, lateCount, medianLatency := countStrandedTxns(t, 1+seed, 2500)
		t.Logf("%d stranded, %d of them began after the outage; median latency %v", strandedCount, lateCount, medianLatency)
		strandedSum += strandedCount
	}
	require.Positive(t, strandedSum, "no outage has met a commit")
}
