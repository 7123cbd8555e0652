package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

func TestFirstCheckAfterAnOutageSucceeds(t *testing.T) {
	for _, idleDuration := range []time.Duration{time.Millisecond, time.Hour} {
		t.Run(idleDuration.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(coordinator.RequestTimeout)
				gate, cluster := newCallGate(newBudgets(512<<20)), new(unlockedCluster)
				permit := gate.newPermit(cluster, 1, func(needs *callNeeds) { needs.addWrite([]byte("key")) })
				cluster.downCount.Store(uint32(cluster.ShardCount()))
				require.ErrorIs(t, permit.checkShards(), coordinator.ErrUnavailable)

				cluster.downCount.Store(0)
				time.Sleep(coordinator.RequestTimeout - availabilityTimeout + idleDuration) // The ping has failed idleDuration ago.
				require.NoError(t, permit.checkShards())
			})
		})
	}
}
