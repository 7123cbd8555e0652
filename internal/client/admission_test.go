package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

// newFullAdmission returns an admission without a free slot, which does not tick by itself.
func newFullAdmission() *admission {
	a := newAdmission(clientPolicy)
	a.activeCount, a.isTicking, a.tickedAt = clientPolicy.minLimit, true, time.Now()
	return a
}

// startAcquire returns the channel for the result of a call of acquire, once that has ended or waits.
func startAcquire(t *testing.T, a *admission, timeout time.Duration) <-chan error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	result := make(chan error, 1)
	go func() {
		defer cancel()
		result <- a.acquire(ctx)
	}()
	synctest.Wait()
	return result
}

func TestAdmissionRefusesWaitersThatCannotFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFullAdmission()
		expired, late, timely := startAcquire(t, a, 100*time.Millisecond), startAcquire(t, a, time.Second), startAcquire(t, a, time.Minute)
		time.Sleep(600 * time.Millisecond)
		require.ErrorIs(t, <-expired, context.DeadlineExceeded)

		a.release(latencySample{})
		require.ErrorIs(t, <-late, coordinator.ErrOverloaded)
		require.NoError(t, <-timely)
		require.Equal(t, clientPolicy.minLimit, a.activeCount)
		require.Zero(t, a.waiterCount)
	})
}

func TestBlockedTransactionsDoNotStopAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blockedCount := 10 * clientPolicy.minLimit
		a := newAdmission(clientPolicy)
		for range blockedCount {
			require.NoError(t, a.acquire(t.Context()))
		}
		for range blockedCount {
			a.release(latencySample{})
		}
		time.Sleep(2 * admissionInterval)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		require.False(t, a.isTicking)
		require.Equal(t, clientPolicy.minLimit, a.control.limit)
	})
}

func TestLastingOverloadShortensTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newFullAdmission()
		for range minPredictedRate { // They take a second.
			a.admitOrEnqueue(&admissionWaiter{dequeued: make(chan struct{})})
		}
		require.Empty(t, startAcquire(t, a, 3*time.Second))
		require.Equal(t, errNotAdmitted, <-startAcquire(t, a, time.Second))

		time.Sleep(admissionInterval)
		a.tick()
		require.Equal(t, errNotAdmitted, <-startAcquire(t, a, 3*time.Second))
		require.Empty(t, startAcquire(t, a, time.Minute))

		time.Sleep(2 * sheddingDuration)
		require.Empty(t, startAcquire(t, a, 3*time.Second))
		for range 2 * minPredictedRate { // Ends the ticks.
			a.release(latencySample{})
		}
		time.Sleep(admissionInterval)
	})
}
