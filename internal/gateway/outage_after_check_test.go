package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

func TestOutageAfterACheckCancelsOnlyCallsWithoutASlot(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasSlot, hasOutage bool
		expectedError      error
	}{
		"outage without a slot": {hasOutage: true, expectedError: coordinator.ErrUnavailable},
		"outage with a slot":    {hasOutage: true, hasSlot: true},
		"no outage":             {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(2 * coordinator.RequestTimeout)
				gate, cluster := newCallGate(newBudgets(256<<20)), new(unlockedCluster)
				for hasFreeSlot := !testCase.hasSlot; hasFreeSlot; {
					hasFreeSlot = gate.uncheckedCalls.TryAcquire(1)
				}
				permit := gate.newPermit(cluster, 1, func(needs *callNeeds) { needs.addShardOf([]byte("key")) })
				defer permit.release()
				require.NoError(t, permit.admitRequest(t.Context(), 0))
				if testCase.hasOutage {
					cluster.downCount.Store(uint32(cluster.ShardCount()))
				}

				start := time.Now()
				err := permit.runWithShardChecks(t.Context(), func(ctx context.Context) error {
					select {
					case <-ctx.Done():
						require.LessOrEqual(t, time.Since(start), 2*availabilityTimeout+recheckInterval)
						return ctx.Err()
					case <-time.After(coordinator.RequestTimeout):
						return nil
					}
				})
				require.ErrorIs(t, err, testCase.expectedError)
			})
		})
	}
}
