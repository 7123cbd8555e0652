package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

// measureWriteBehindLockWaiters returns the latency of a write of a new client, which has first started readCount reads
// of a locked key, readInterval apart.
func measureWriteBehindLockWaiters(t *testing.T, share, readCount int, readInterval time.Duration) time.Duration {
	r, lockedKey, isPrepared := startLatencyRun(t, 1, 3, 1), []byte("locked"), false
	var holder *coordinator.Txn
	holder = r.senders[0].coordinator.Begin(coordinator.Options{LockTTL: time.Minute}, func(err error) {
		require.NoError(t, err)
		require.NoError(t, holder.Put(lockedKey, nil))
		holder.Prepare(func(err error) { isPrepared = err == nil })
	})
	r.scheduler.Advance(time.Second)
	require.True(t, isPrepared)

	newClient, hasCommitted := r.startClientWithShare(share), false
	for range readCount {
		reader, err := newClient.coordinator.BeginLazily(coordinator.Options{ReadOnly: true})
		require.NoError(t, err)
		reader.WaitToStart(func(err error) {
			require.NoError(t, err)
			read, err := reader.NewRead([][]byte{lockedKey})
			require.NoError(t, err)
			read.Fetch(func(err error) { t.Errorf("a read of the locked key ended with %v", err) })
		})
		r.scheduler.Advance(readInterval)
	}
	var writer *coordinator.Txn
	writer = newClient.coordinator.Begin(coordinator.Options{}, func(err error) {
		require.NoError(t, err)
		require.NoError(t, writer.Put([]byte("other"), nil))
		writer.Commit(func(err error) { hasCommitted = err == nil })
	})
	start := r.scheduler.Now()
	for !hasCommitted {
		require.Less(t, r.scheduler.Now()-start, time.Minute)
		r.scheduler.Advance(10 * time.Millisecond)
	}
	return r.scheduler.Now() - start
}

func TestSteadyReadsBehindALockDelayNoWriteOfANewClient(t *testing.T) {
	require.Less(t, measureWriteBehindLockWaiters(t, neverDelegate, 2000, 2*time.Millisecond), time.Second)
}

func TestBurstOfReadsBehindALockDelaysNoWriteOfANewClient(t *testing.T) {
	for name, share := range map[string]int{"direct": neverDelegate, "delegating": alwaysDelegate} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, measureWriteBehindLockWaiters(t, share, 1000, 0), time.Second)
		})
	}
}
