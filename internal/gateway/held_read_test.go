package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// expiringLockCluster is a failingCluster whose keys have a lasting lock until unlockAt.
type expiringLockCluster struct {
	unlockedCluster
	unlockAt time.Time
}

func (c *expiringLockCluster) FindBlockingLock(context.Context, keyspace.GroupID, keyspace.Timestamp, coordinator.KeyAccess) (lock *coordinator.Lock, _ error) {
	if time.Now().Before(c.unlockAt) {
		lock = &coordinator.Lock{Age: time.Minute}
	}
	return lock, nil
}

func TestHeldReadWaitsForItsLockWhileTheQuarterIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, cluster := newBudgets(1<<30), &expiringLockCluster{unlockAt: time.Now().Add(2 * budgetTimeout)}
		gate := newCallGate(b)
		require.True(t, gate.unchecked.large.NewReservation(nil).TryGrow(b.workSize))
		a := &admission{budgets: b, call: b.calls.NewReservation(nil)}
		defer a.release()
		permit := gate.newPermit(cluster, 1, func(needs *callNeeds) { needs.addReads(coordinator.ReadSet{Keys: [][]byte{[]byte("key")}}) })
		require.NoError(t, a.runRead(t.Context(), permit, resultLimit{size: maxReadSize}, func(_ context.Context, memory coordinator.ReadMemory) error {
			return memory.Reserve(1 << 20)
		}))
		require.WithinRange(t, time.Now(), cluster.unlockAt, cluster.unlockAt.Add(2*recheckInterval))
	})
}
