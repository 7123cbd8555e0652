package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

// newFullAdmission returns an admission without a free slot, whose limit changes only on adjustLimit.
func newFullAdmission() *admission {
	return &admission{limit: minAdmissionLimit, activeCount: minAdmissionLimit, isTicking: true}
}

func TestAdmissionLimitFollowsLatency(t *testing.T) {
	a := newFullAdmission()
	runInterval := func(latencies ...time.Duration) {
		for _, latency := range latencies {
			a.release(latency)
		}
		a.activeCount = a.limit
		a.adjustLimit()
	}
	runInterval(time.Millisecond, time.Millisecond, time.Second)
	require.Greater(t, a.limit, minAdmissionLimit)
	for range 100 {
		runInterval(time.Millisecond, time.Second, time.Second)
	}
	require.Equal(t, minAdmissionLimit, a.limit)
}

func TestAdmissionSkipsWaitersThatCannotFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFullAdmission()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		early, late := make(chan error, 1), make(chan error, 1)
		go func() { early <- a.acquire(ctx) }()
		time.Sleep(600 * time.Millisecond)
		go func() { late <- a.acquire(t.Context()) }()
		synctest.Wait()

		a.release(0)
		require.NoError(t, <-late)
		err := <-early
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, coordinator.ErrOverloaded)
		require.Equal(t, minAdmissionLimit, a.activeCount)
	})
}

func TestBlockedTransactionsDoNotStopAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockedCount = 10 * minAdmissionLimit
		a := &admission{limit: minAdmissionLimit}
		for range blockedCount {
			require.NoError(t, a.acquire(t.Context()))
		}
		for range blockedCount {
			a.release(0)
		}
		time.Sleep(2 * admissionInterval)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		require.False(t, a.isTicking)
	})
}

func TestAdmissionRefusesAtOnceIfTheQueueOutlastsTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFullAdmission()
		a.averageDequeueCount = 10
		for range 1000 { // They take 100 intervals.
			_, err := a.admitOrEnqueue(t.Context())
			require.NoError(t, err)
		}
		time.Sleep(burstDuration)
		for timeout, expected := range map[time.Duration]error{100 * admissionInterval: errNotAdmitted, 300 * admissionInterval: nil} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := a.admitOrEnqueue(ctx)
			cancel()
			require.Equal(t, expected, err)
		}
	})
}
