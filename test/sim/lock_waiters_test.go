package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// startRunWithLock returns a run in which a prepared transaction locks lockedKey for a minute.
func startRunWithLock(t *testing.T, shardCount int, lockedKey []byte) *latencyRun {
	r, isPrepared := startLatencyRun(t, 1, 3, shardCount), false
	var holder *coordinator.Txn
	holder = r.senders[0].coordinator.Begin(coordinator.Options{LockTTL: time.Minute}, func(err error) {
		require.NoError(t, err)
		require.NoError(t, holder.Put(lockedKey, nil))
		holder.Prepare(func(err error) { isPrepared = err == nil })
	})
	r.scheduler.Advance(time.Second)
	require.True(t, isPrepared)
	return r
}

// measureWriteBehindLockWaiters returns the latency of a write of a new client, which has first started readCount reads
// of a locked key, readInterval apart.
func measureWriteBehindLockWaiters(t *testing.T, share, readCount int, readInterval time.Duration) time.Duration {
	lockedKey := []byte("locked")
	r := startRunWithLock(t, 1, lockedKey)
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

// startBlindWrite starts a transaction of sender that puts keys.
func startBlindWrite(t *testing.T, sender *client, keys [][]byte, done func(error)) {
	writer, err := sender.coordinator.BeginLazily(coordinator.Options{})
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, writer.Put(key, nil))
	}
	writer.Commit(done)
}

func TestBurstOfWritesBehindALastingLockDelaysNoOtherWrite(t *testing.T) {
	const shardCount, writeCount = 2, 1000
	for name, scenario := range map[string]struct {
		share        int
		hasTwoShards bool
	}{
		"direct one-phase commits":    {neverDelegate, false},
		"direct two-phase commits":    {neverDelegate, true},
		"forwarded one-phase commits": {alwaysDelegate, false},
		"delegated two-phase commits": {alwaysDelegate, true},
	} {
		t.Run(name, func(t *testing.T) {
			lockedKey := []byte("locked")
			r := startRunWithLock(t, shardCount, lockedKey)
			newClient, hasCommitted := r.startClientWithShare(scenario.share), false
			for index := range writeCount {
				keys := [][]byte{lockedKey}
				if scenario.hasTwoShards {
					key := fmt.Append(nil, "second", index)
					for keyspace.LocateKey(key, shardCount) == keyspace.LocateKey(lockedKey, shardCount) {
						key = append(key, 'a')
					}
					keys = append(keys, key)
				}
				startBlindWrite(t, newClient, keys, func(err error) { t.Fatalf("a write of the locked key ended with %v", err) })
			}
			startBlindWrite(t, newClient, [][]byte{[]byte("other")}, func(err error) { hasCommitted = err == nil })
			start := r.scheduler.Now()
			for !hasCommitted {
				require.Less(t, r.scheduler.Now()-start, 30*time.Second)
				r.scheduler.Advance(10 * time.Millisecond)
			}
			require.Less(t, r.scheduler.Now()-start, time.Second)
		})
	}
}
