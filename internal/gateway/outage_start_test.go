package gateway

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-scans-at-the-start-of-an-outage-fill-the-gateway.md.
func TestScansAtTheStartOfAnOutageDelayNoOtherRead(t *testing.T) {
	// The race detector crashes if several threads run the timers of one synctest bubble at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(coordinator.RequestTimeout)
		b, cluster := newBudgets(1<<30), new(unlockedCluster)
		gate := newCallGate(b)
		newScanPermit := func(keyRange coordinator.KeyRange) *gatePermit {
			return gate.newPermit(cluster, 1, func(needs *callNeeds) { needs.addRange(keyRange, true) })
		}
		scanRange := func(keyRange coordinator.KeyRange) error {
			a, permit := &admission{budgets: b, call: b.calls.NewReservation(nil)}, newScanPermit(keyRange)
			defer a.release()
			defer permit.release()
			return a.runRead(t.Context(), permit, resultLimit{size: maxScanResultSize}, func(memory coordinator.ReadMemory) error {
				if err := memory.Reserve(1 << 20); err != nil {
					return err
				}
				firstShard, _ := keyspace.LocateShards(keyRange.Start, keyRange.End, cluster.ShardCount())
				return cluster.PingShard(t.Context(), firstShard)
			})
		}
		require.NoError(t, newScanPermit(coordinator.KeyRange{}).checkShards()) // The gate trusts this answer for availabilityTimeout.
		cluster.downCount.Store(1)
		var scans sync.WaitGroup
		defer scans.Wait()
		for range 200 {
			scans.Go(func() { _ = scanRange(coordinator.KeyRange{}) })
		}
		time.Sleep(availabilityTimeout / 2)

		startedAt, prefix := time.Now(), []byte("{healthy}")
		violation := scanRange(coordinator.KeyRange{Start: prefix, End: keyspace.PrefixEnd(prefix)})
		if elapsed := time.Since(startedAt); violation == nil && elapsed > availabilityTimeout {
			violation = fmt.Errorf("a scan of an available shard took %v", elapsed)
		}
		knownbug.ExpectRace(t, violation)
	})
}
